//! The OpenAPI document, generated from the routes.

use axum::Json;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::openapi::{Content, OpenApi, Ref, ResponseBuilder};
use utoipa_axum::routes;

use super::Routes;
use crate::ErrorBody;

#[derive(utoipa::OpenApi)]
#[openapi(
    info(title = "Hoska device API", description = "The HTTP API of one `hoska device` process."),
    components(schemas(ErrorBody, hoska_device::model::Order)),
    security(("token" = []))
)]
struct BaseDocument;

pub(super) fn build_routes() -> Routes {
    Routes::new().routes(routes!(get_openapi_document))
}

/// Describes every route.
pub fn build_openapi_document() -> OpenApi {
    let mut document = <BaseDocument as utoipa::OpenApi>::openapi();
    document.merge(super::collect_routes().into_openapi());
    let scheme = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    document.components.get_or_insert_default().add_security_scheme("token", scheme);

    let error_response = ResponseBuilder::new()
        .description("An error, with a 4xx or 5xx status")
        .content("application/json", Content::new(Some(Ref::from_schema_name("ErrorBody"))))
        .build();
    for path in document.paths.paths.values_mut() {
        let operations = [&mut path.get, &mut path.post, &mut path.put, &mut path.delete];
        for operation in operations.into_iter().flatten() {
            let responses = &mut operation.responses.responses;
            responses.insert("default".to_owned(), error_response.clone().into());
        }
    }
    document
}

/// Returns this document.
#[utoipa::path(get, path = "/v1/openapi.json", responses((status = OK, body = Object)))]
async fn get_openapi_document() -> Json<OpenApi> {
    Json(build_openapi_document())
}
