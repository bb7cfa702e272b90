//! gRPC's standard reflection, by which tools such as `grpcurl` find the methods.

use tailcut_transport::grpc::proto::DESCRIPTORS;
use tailcut_transport::grpc::{RequestBody, Response};
use tonic::codegen::Service;
use tonic_reflection::server::Builder;

pub const SERVICE: &str = "grpc.reflection.v1.ServerReflection";
/// Most clients still ask for this one.
pub const OLD_SERVICE: &str = "grpc.reflection.v1alpha.ServerReflection";

/// A question is the name of a file or a symbol.
const MOST_BYTES: usize = 1 << 10;

pub async fn answer(request: hyper::Request<impl RequestBody>) -> Response {
    let builder = Builder::configure()
        .register_encoded_file_descriptor_set(DESCRIPTORS)
        .register_encoded_file_descriptor_set(tonic_health::pb::FILE_DESCRIPTOR_SET);
    let valid = "the descriptors were compiled with this program";
    let Ok(response) = if request.uri().path().contains(OLD_SERVICE) {
        let service = builder.build_v1alpha().expect(valid);
        service.max_decoding_message_size(MOST_BYTES).call(request).await
    } else {
        let service = builder.build_v1().expect(valid);
        service.max_decoding_message_size(MOST_BYTES).call(request).await
    };
    response
}
