//! Creates files and directories whose access control list names only the user and the system.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::windows::io::{AsRawHandle, FromRawHandle, OwnedHandle};
use std::path::{self, Path};
use std::{ptr, slice};

use windows_sys::Win32::Foundation::{
    GENERIC_READ, GENERIC_WRITE, INVALID_HANDLE_VALUE, LocalFree,
};
use windows_sys::Win32::Security::Authorization::{
    ConvertSidToStringSidW, ConvertStringSecurityDescriptorToSecurityDescriptorW, SDDL_REVISION_1,
};
use windows_sys::Win32::Security::{
    GetTokenInformation, SECURITY_ATTRIBUTES, TOKEN_QUERY, TOKEN_USER, TokenUser,
};
use windows_sys::Win32::Storage::FileSystem as win32;
use windows_sys::Win32::System::Threading::{GetCurrentProcess, OpenProcessToken};

use super::{check_status, encode_path};

/// Creates a file that must not exist, for reading and writing. Only its owner can open it.
pub fn create_private_file(path: &Path) -> io::Result<File> {
    let sharing = win32::FILE_SHARE_READ | win32::FILE_SHARE_WRITE | win32::FILE_SHARE_DELETE;
    create_entry(path, |path, attributes| {
        // SAFETY: `path` ends with a zero, `attributes` is valid, and nothing else owns the handle.
        unsafe {
            let handle = win32::CreateFileW(
                path.as_ptr(),
                GENERIC_READ | GENERIC_WRITE,
                sharing,
                attributes,
                win32::CREATE_NEW,
                win32::FILE_ATTRIBUTE_NORMAL,
                ptr::null_mut(),
            );
            check_status((handle != INVALID_HANDLE_VALUE).into())?;
            Ok(File::from_raw_handle(handle))
        }
    })
}

pub fn create_private_directories(path: &Path) -> io::Result<()> {
    if path.is_dir() {
        return Ok(());
    }
    path.parent().map(create_private_directories).transpose()?;
    let result = create_entry(path, |path, attributes| {
        // SAFETY: `path` ends with a zero, and `attributes` is valid.
        check_status(unsafe { win32::CreateDirectoryW(path.as_ptr(), attributes) })
    });
    // Another process may have created it meanwhile.
    result.or_else(|error| if path.is_dir() { Ok(()) } else { Err(error) })
}

fn create_entry<T>(
    path: &Path,
    create: impl FnOnce(&[u16], &SECURITY_ATTRIBUTES) -> io::Result<T>,
) -> io::Result<T> {
    let path = path::absolute(path)?;
    let (parent, name) = path.parent().zip(path.file_name()).ok_or(ErrorKind::NotFound)?;
    // The canonical form has no limit of 260 characters.
    let path = encode_path(&parent.canonicalize()?.join(name))?;
    // `P` inherits nothing, and `OICI` passes full access on to a directory's contents.
    let user = get_user_sid()?;
    let text = format!("O:{user}D:P(A;OICI;FA;;;{user})(A;OICI;FA;;;SY)\0");
    let (text, mut descriptor) = (Vec::from_iter(text.encode_utf16()), ptr::null_mut());
    // SAFETY: `text` ends with a zero, and the length is optional.
    check_status(unsafe {
        ConvertStringSecurityDescriptorToSecurityDescriptorW(
            text.as_ptr(),
            SDDL_REVISION_1,
            &mut descriptor,
            ptr::null_mut(),
        )
    })?;
    let attributes = SECURITY_ATTRIBUTES {
        nLength: size_of::<SECURITY_ATTRIBUTES>() as u32,
        lpSecurityDescriptor: descriptor,
        bInheritHandle: 0,
    };
    let result = create(&path, &attributes);
    // SAFETY: the conversion has allocated it, and it is not used again.
    unsafe { LocalFree(descriptor) };
    result
}

/// The default owner would not do: for an elevated process it is the group of administrators.
fn get_user_sid() -> io::Result<String> {
    // A `TOKEN_USER` and its SID of at most 68 bytes.
    let mut buffer = [0_usize; 32];
    let (mut token, mut text, mut length) = (ptr::null_mut(), ptr::null_mut(), 0);
    // SAFETY: `buffer` is aligned for a `TOKEN_USER`, whose SID points into it. `text` ends with a
    // zero and is freed once.
    unsafe {
        check_status(OpenProcessToken(GetCurrentProcess(), TOKEN_QUERY, &mut token))?;
        let token = OwnedHandle::from_raw_handle(token);
        let (size, output) = (size_of_val(&buffer) as u32, buffer.as_mut_ptr().cast());
        let handle = token.as_raw_handle();
        check_status(GetTokenInformation(handle, TokenUser, output, size, &mut length))?;
        check_status(ConvertSidToStringSidW((*output.cast::<TOKEN_USER>()).User.Sid, &mut text))?;
        let unit_count = (0..).take_while(|&index| *text.add(index) != 0).count();
        let sid = String::from_utf16_lossy(slice::from_raw_parts(text, unit_count));
        LocalFree(text.cast());
        Ok(sid)
    }
}
