//! Generates Kotlin, Swift and Python sources with the UniFFI version that the library links.

fn main() {
    uniffi::uniffi_bindgen_main();
}
