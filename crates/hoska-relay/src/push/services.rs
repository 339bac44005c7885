//! The push services that an operator permits. A device chooses the URL that a relay calls.

use axum::http::Uri;
use hoska_wire::address::check_address;
use serde::{Deserialize, Serialize};

/// An origin such as `https://fcm.googleapis.com`, or `https://*.push.apple.com` for subdomains.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct PushService(String);

impl TryFrom<String> for PushService {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let origin = text.trim_end_matches('/').to_ascii_lowercase();
        let example = origin.replacen("://*.", "://a.", 1);
        match example.parse().ok().as_ref().and_then(get_origin) {
            Some(parsed) if parsed == example => Ok(Self(origin)),
            _ => Err(format!("push service {text:?} is not an origin such as https://HOST")),
        }
    }
}

impl PushService {
    /// Returns whether `endpoint` is a URL of this service.
    pub(crate) fn has_endpoint(&self, endpoint: &Uri) -> bool {
        get_origin(endpoint).is_some_and(|origin| match self.0.split_once('*') {
            Some((scheme, domain)) => origin.starts_with(scheme) && origin.ends_with(domain),
            None => origin == self.0,
        })
    }
}

/// Returns the scheme, host and port, unless `uri` has anything else before its path.
pub(super) fn get_origin(uri: &Uri) -> Option<String> {
    let (scheme, authority) = (uri.scheme_str()?, uri.authority()?);
    let port = authority.port_u16().map_or(String::new(), |port| format!(":{port}"));
    let has_only_host_and_port = *authority == format!("{}{port}", authority.host());
    (has_only_host_and_port && get_address(uri).is_some())
        .then(|| format!("{scheme}://{authority}").to_ascii_lowercase())
}

/// Returns the `HOST:PORT` of an HTTP or HTTPS URL.
pub(super) fn get_address(uri: &Uri) -> Option<String> {
    let default_port = match uri.scheme_str()? {
        "https" => 443,
        "http" => 80,
        _ => return None,
    };
    let address = format!("{}:{}", uri.host()?, uri.port_u16().unwrap_or(default_port));
    check_address(&address).ok().map(|_| address)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_urls_of_the_listed_origins_match() {
        let services = ["https://Push.example/", "https://*.cloud.example"]
            .map(|text| PushService::try_from(text.to_owned()).unwrap());
        let is_permitted = |url: &str| {
            url.parse().is_ok_and(|uri| services.iter().any(|it| it.has_endpoint(&uri)))
        };
        for url in ["https://push.example/a?b=c", "https://A.b.cloud.example/"] {
            assert!(is_permitted(url), "{url}");
        }
        for url in [
            "http://push.example/",
            "https://push.example:8443/",
            "https://push.example.other.example/",
            "https://push.example@other.example/",
            "https://other.example@a.cloud.example/",
            "https://other.example/.cloud.example",
            "https://other.example#.cloud.example",
            "https://other.example:1.cloud.example/",
            "https://othercloud.example/",
            "/path",
        ] {
            assert!(!is_permitted(url), "{url}");
        }
    }

    #[test]
    fn service_must_be_an_origin() {
        for text in ["push.example", "https://*", "https://a.*.example", "https://a.example/path"] {
            assert!(PushService::try_from(text.to_owned()).is_err(), "{text}");
        }
    }
}
