//! Serves the web client, which is embedded from `web/public`. `docs/web.md` describes it.

use axum::Router;
use axum::http::header;
use axum::response::IntoResponse;
use axum::routing::get;
use include_dir::{Dir, File, include_dir};

static FILES: Dir = include_dir!("$CARGO_MANIFEST_DIR/web/public");

/// Allows only the client's own files and its API. Trusted Types without a policy make every
/// assignment of a string to `innerHTML` or a similar sink throw.
const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; \
    img-src 'self' blob:; media-src blob:; connect-src 'self'; base-uri 'none'; \
    form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'";

/// Builds one route per file. The files have no secrets, so they need no token.
pub(crate) fn build_routes<State: Clone + Send + Sync + 'static>() -> Router<State> {
    let mut router = Router::new();
    let mut directories = vec![&FILES];
    while let Some(directory) = directories.pop() {
        directories.extend(directory.dirs());
        for file in directory.files() {
            // An editor's backup or a file manager's index is not part of the client.
            let Some(media_type) = find_media_type(file) else { continue };
            let path = format!("/{}", file.path().display());
            let path = if path == "/index.html" { "/" } else { &path };
            router = router.route(path, get(async move || build_response(file, media_type)));
        }
    }
    router
}

fn find_media_type(file: &File) -> Option<&'static str> {
    match file.path().extension()?.to_str()? {
        "css" => Some("text/css; charset=utf-8"),
        "html" => Some("text/html; charset=utf-8"),
        "js" => Some("text/javascript; charset=utf-8"),
        "svg" => Some("image/svg+xml"),
        _ => None,
    }
}

fn build_response(file: &'static File, media_type: &'static str) -> impl IntoResponse + use<> {
    let headers = [
        (header::CONTENT_TYPE, media_type),
        (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
        (header::REFERRER_POLICY, "no-referrer"),
    ];
    (headers, [("cross-origin-opener-policy", "same-origin")], file.contents())
}
