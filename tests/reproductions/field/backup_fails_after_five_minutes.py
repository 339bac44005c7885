"""`hoska backup` of a stopped device fails if the drive needs more than 300 s for it.

The drive is a FUSE file system with a limited write rate, in a private mount namespace. It needs a
C compiler, the fuse3 headers and /dev/fuse. A run takes about six minutes, because the timeout is
not configurable. `--control` makes the same drive 20 times faster.
"""

import json
import os
import subprocess
import sys
import time

from support.client import Environment, wait_until
from support.common import IS_CONTROL
from support.field import create_user, restore_backup, run_cli, run_scenario

BACKUP_DURATION_S = 17 if IS_CONTROL else 340
FILE_SYSTEM_SOURCE = r"""
#define FUSE_USE_VERSION 31
#include <errno.h>
#include <fuse.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
static int root;
static double bytes_per_second;
#define PATH(path) ((path)[1] ? (path) + 1 : ".")
static int convert_result(long result) { return result < 0 ? -errno : result; }
static int get_attributes(const char *path, struct stat *status, struct fuse_file_info *file) {
    return convert_result(fstatat(root, PATH(path), status, 0));
}
static int create_directory(const char *path, mode_t mode) { return convert_result(mkdirat(root,
    PATH(path), mode)); }
static int remove_file(const char *path) { return convert_result(unlinkat(root, PATH(path), 0)); }
static int rename_file(const char *from, const char *to, unsigned flags) {
    return flags ? -EINVAL : convert_result(renameat(root, PATH(from), root, PATH(to)));
}
static int create_file(const char *path, mode_t mode, struct fuse_file_info *file) {
    int descriptor = openat(root, PATH(path), file->flags, mode);
    file->fh = descriptor;
    return descriptor < 0 ? -errno : 0;
}
static int open_file(const char *path, struct fuse_file_info *file) { return create_file(path, 0,
    file); }
static int close_file(const char *path, struct fuse_file_info *file) { return
    convert_result(close(file->fh)); }
static int read_file(const char *path, char *bytes, size_t size, off_t offset, struct fuse_file_info
    *file) {
    return convert_result(pread(file->fh, bytes, size, offset));
}
static int write_file(const char *path, const char *bytes, size_t size, off_t offset, struct
    fuse_file_info *file) {
    usleep(size * 1e6 / bytes_per_second);
    return convert_result(pwrite(file->fh, bytes, size, offset));
}
int main(int count, char **arguments) {
    struct fuse_operations operations = {.getattr = get_attributes, .mkdir = create_directory,
        .unlink = remove_file,
        .rename = rename_file, .create = create_file, .open = open_file, .release = close_file,
            .read = read_file,
        .write = write_file};
    root = open(arguments[1], O_RDONLY | O_DIRECTORY);
    bytes_per_second = atof(arguments[2]);
    char *options[] = {arguments[0], "-f", arguments[3]};
    return fuse_main(3, options, &operations, NULL);
}
"""


def run_backup(environment: Environment):
    device, recovery_key = create_user(environment.start_cluster(), "sender")
    device.start()
    group_id = device.create_group("Water", [])
    for _ in range(2):
        with device.open_response(
            "POST", f"/v1/groups/{group_id}/files?name=data", os.urandom(12 << 20)
        ) as response:
            device.wait_until_saved(json.loads(response.read())["operation_id"], 60)
    device.stop()
    run_cli(device, "status")
    store_size = (device.data_directory / "device.db").stat().st_size

    program, backing_directory, mount_point = (
        environment.root / name for name in ("slow-drive", "backing", "drive")
    )
    backing_directory.mkdir()
    mount_point.mkdir()
    flags = subprocess.check_output(
        ["pkg-config", "--cflags", "--libs", "fuse3"], text=True
    ).split()
    subprocess.run(
        ["cc", "-x", "c", "-", "-o", program, *flags],
        input=FILE_SYSTEM_SOURCE,
        text=True,
        check=True,
    )
    command = [
        str(program),
        str(backing_directory),
        str(store_size / BACKUP_DURATION_S),
        str(mount_point),
    ]
    environment.start_process(command, environment.root / "drive.log")
    wait_until(mount_point.is_mount, "the drive is mounted")
    try:
        start_time = time.monotonic()
        command = [
            environment.binary,
            "backup",
            "--data-dir",
            device.data_directory,
            mount_point / "backup",
        ]
        result = subprocess.run(
            command, capture_output=True, text=True, timeout=2 * BACKUP_DURATION_S + 60
        )
    finally:
        subprocess.run(["umount", "--lazy", mount_point])
    print(
        f"{store_size} bytes; exit after {time.monotonic() - start_time:.0f} s: "
        f"{result.stderr.strip()}"
    )
    has_backup = (backing_directory / "backup" / "device.db.age").exists()
    if has_backup:
        restore_backup(environment, backing_directory / "backup", recovery_key)
    return {"exit_code": 0, "has_backup": True}, {
        "exit_code": result.returncode,
        "has_backup": has_backup,
    }


if "HOSKA_PRIVATE_MOUNTS" not in os.environ:
    options = ["--mount"] if os.geteuid() == 0 else ["--mount", "--map-root-user"]
    os.execvpe(
        "unshare",
        ["unshare", *options, sys.executable, *sys.argv],
        {**os.environ, "HOSKA_PRIVATE_MOUNTS": "1"},
    )
run_scenario(run_backup)
