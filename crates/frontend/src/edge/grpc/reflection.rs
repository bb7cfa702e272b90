//! gRPC's standard reflection, by which tools such as `grpcurl` find the methods.

use std::convert::Infallible;
use std::sync::LazyLock;

use futures::FutureExt;
use futures::future::BoxFuture;
use hyper::Request;
use tailcut_transport::grpc::proto::DESCRIPTORS;
use tailcut_transport::grpc::{RequestBody, Response};
use tonic::body::Body;
use tonic::codegen::Service;
use tonic_reflection::server::Builder;

pub const SERVICE: &str = "grpc.reflection.v1.ServerReflection";
/// Most clients still ask for this one.
pub const OLD_SERVICE: &str = "grpc.reflection.v1alpha.ServerReflection";

/// A question is the name of a file or a symbol.
const MOST_BYTES: usize = 1 << 10;

const VALID: &str = "the descriptors were compiled with this program";

type Shared = Box<dyn Fn(Request<Body>) -> BoxFuture<'static, Response> + Send + Sync>;

/// All calls share one copy of the descriptors, or each that is left open would keep 50 kB.
pub async fn answer(request: Request<impl RequestBody>) -> Response {
    static NEW: LazyLock<Shared> = LazyLock::new(|| {
        share(builder().build_v1().expect(VALID).max_decoding_message_size(MOST_BYTES))
    });
    static OLD: LazyLock<Shared> = LazyLock::new(|| {
        share(builder().build_v1alpha().expect(VALID).max_decoding_message_size(MOST_BYTES))
    });
    let service = if request.uri().path().contains(OLD_SERVICE) { &OLD } else { &NEW };
    service(request.map(Body::new)).await
}

fn builder() -> Builder<'static> {
    Builder::configure()
        .register_encoded_file_descriptor_set(DESCRIPTORS)
        .register_encoded_file_descriptor_set(tonic_health::pb::FILE_DESCRIPTOR_SET)
}

fn share<S>(service: S) -> Shared
where
    S: Service<Request<Body>, Response = Response, Error = Infallible, Future: Send>,
    S: Clone + Send + Sync + 'static,
{
    Box::new(move |request| service.clone().call(request).map(|Ok(response)| response).boxed())
}
