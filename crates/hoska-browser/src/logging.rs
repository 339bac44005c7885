//! Writes warnings to the console, and reports what has stopped the device.

use std::fmt::{Debug, Write};

use tracing::field::Field;
use tracing::{Event, Level, Metadata, Subscriber, span};
use wasm_bindgen::prelude::*;

#[wasm_bindgen]
extern "C" {
    /// Defined by `worker.js`. It ends the worker, and a tab starts another.
    #[wasm_bindgen(js_name = reportDeviceFailure)]
    pub fn report_device_failure(message: &str);
}

/// `tracing-subscriber` would add its span registry and formatters to the download.
struct Console;

pub fn install_handlers() {
    std::panic::set_hook(Box::new(|panic| report_device_failure(&panic.to_string())));
    _ = tracing::subscriber::set_global_default(Console);
}

impl Subscriber for Console {
    fn enabled(&self, metadata: &Metadata<'_>) -> bool {
        metadata.is_event() && *metadata.level() <= Level::WARN
    }

    fn event(&self, event: &Event<'_>) {
        let mut line = event.metadata().target().to_owned();
        event
            .record(&mut |field: &Field, value: &dyn Debug| _ = write!(line, " {field}={value:?}"));
        web_sys::console::warn_1(&line.into());
    }

    fn new_span(&self, _: &span::Attributes<'_>) -> span::Id {
        span::Id::from_u64(1)
    }

    fn record(&self, _: &span::Id, _: &span::Record<'_>) {}

    fn record_follows_from(&self, _: &span::Id, _: &span::Id) {}

    fn enter(&self, _: &span::Id) {}

    fn exit(&self, _: &span::Id) {}
}
