# What `GET /openapi.json` gives. `build.rs` turns it into JSON, and drops `shared`.
# tests/test_openapi.py checks it against a fleet.
openapi: 3.1.0
info:
  title: tailcut
  description: >-
    Photos in, and labels or embeddings out, within a deadline. The routes under `/v2` are the Open
    Inference Protocol's (KServe v2) and Triton's. A proxy has the same routes as a frontend.
  license: { name: Apache 2.0, identifier: Apache-2.0 }
# A token is needed only if the frontends were started with `--tokens`.
security: [{}, { token: [] }]

shared:
  model: &model { $ref: "#/components/parameters/model" }
  version: &version { $ref: "#/components/parameters/version" }
  models: &models { $ref: "#/components/parameters/models" }
  top: &top { $ref: "#/components/parameters/top" }
  output: &output { $ref: "#/components/parameters/output" }
  id: &id { $ref: "#/components/parameters/id" }
  timeout: &timeout { $ref: "#/components/parameters/timeout" }
  priority: &priority { $ref: "#/components/parameters/priority" }
  exact_only: &exact_only { $ref: "#/components/parameters/exact_only" }
  min_confidence: &min_confidence { $ref: "#/components/parameters/min_confidence" }
  digest: &digest { $ref: "#/components/parameters/digest" }
  failed: &failed { $ref: "#/components/responses/Failed" }
  errors: &errors { 4XX: *failed, 5XX: *failed }
  classify: &classify
    tags: [photos]
    summary: Labels for a photo, or for each photo in a form
    parameters: [*top, *id, *timeout, *priority, *exact_only, *min_confidence, *digest]
    requestBody: { $ref: "#/components/requestBodies/Photos" }
    responses: { "200": { $ref: "#/components/responses/Classified" }, <<: *errors }
  embed: &embed
    tags: [photos]
    summary: An embedding for a photo, or for each photo in a form
    parameters: [*output, *id, *timeout, *priority, *exact_only, *min_confidence, *digest]
    requestBody: { $ref: "#/components/requestBodies/Photos" }
    responses: { "200": { $ref: "#/components/responses/Embedded" }, <<: *errors }
  infer: &infer
    tags: [tensors]
    summary: Runs the model on a batch of tensors or photos
    parameters: [{ $ref: "#/components/parameters/json_length" }, *digest]
    requestBody: { $ref: "#/components/requestBodies/Tensors" }
    responses: { "200": { $ref: "#/components/responses/Inferred" }, <<: *errors }
  ready: &ready
    tags: [health]
    summary: Whether a server for it is in reach
    responses:
      "200": { $ref: "#/components/responses/Ready" }
      "503": { $ref: "#/components/responses/NotReady" }
      <<: *errors
  metadata: &metadata
    tags: [models]
    summary: Its versions, input and outputs, and how to shrink photos for it
    responses: { "200": { $ref: "#/components/responses/Model" }, <<: *errors }
  config: &config
    tags: [models]
    summary: Its configuration, as Triton would give it
    responses: { "200": { $ref: "#/components/responses/Config" }, <<: *errors }
  stats: &stats
    tags: [models]
    summary: Triton's statistics, unless tokens are in use
    responses: { "200": { $ref: "#/components/responses/Statistics" }, <<: *errors }
  text: &text { type: string }
  texts: &texts { type: array, items: *text }
  count: &count { type: integer, minimum: 0 }
  sizes: &sizes { type: array, items: { type: integer, minimum: -1 }, description: "-1 is any size." }
  confidence: &confidence
    type: number
    minimum: 0
    maximum: 1
    description: The chance that a reconstruction has the model's own label.
  group: &group { type: string, description: Finds a reconstruction in the audit log. }
  marks: &marks
    model_name: *text
    model_version: *text
    digest: { type: string, description: Identifies the version's files. }
    id: *text
    kind: { enum: [exact, reconstructed] }
    group: *group
    confidence: *confidence
  results: &results
    type: object
    description: By each name in `models`.
    additionalProperties:
      oneOf:
        - $ref: "#/components/schemas/Labels"
        - $ref: "#/components/schemas/Embedding"
        - $ref: "#/components/schemas/Error"
  photos: &photos
    type: array
    description: In the form's order. Each is what that photo would get alone.
    items:
      oneOf:
        - $ref: "#/components/schemas/Labels"
        - $ref: "#/components/schemas/Embedding"
        - $ref: "#/components/schemas/SeveralModels"
        - $ref: "#/components/schemas/Error"
  duration: &duration { $ref: "#/components/schemas/Duration" }
  tensor: &tensor
    type: object
    required: [name, datatype, shape]
    properties: { name: *text, datatype: { $ref: "#/components/schemas/Datatype" }, shape: *sizes }
  port: &port { name: *text, data_type: *text, dims: *sizes }

paths:
  /classify:
    parameters: [*models]
    post:
      <<: *classify
      operationId: classify
      description: Without `models`, the model that was deployed first answers.
  /embed:
    parameters: [*models]
    post:
      <<: *embed
      operationId: embed
      description: Without `models`, the model that was deployed first answers.

  /v2/models/{model}:
    { parameters: [*model], get: { <<: *metadata, operationId: modelMetadata } }
  /v2/models/{model}/classify:
    { parameters: [*model], post: { <<: *classify, operationId: modelClassify } }
  /v2/models/{model}/embed:
    { parameters: [*model], post: { <<: *embed, operationId: modelEmbed } }
  /v2/models/{model}/infer:
    { parameters: [*model], post: { <<: *infer, operationId: modelInfer } }
  /v2/models/{model}/ready:
    { parameters: [*model], get: { <<: *ready, operationId: modelReady } }
  /v2/models/{model}/config:
    { parameters: [*model], get: { <<: *config, operationId: modelConfig } }
  /v2/models/{model}/stats:
    { parameters: [*model], get: { <<: *stats, operationId: modelStatistics } }

  /v2/models/{model}/versions/{version}:
    { parameters: [*model, *version], get: { <<: *metadata, operationId: versionMetadata } }
  /v2/models/{model}/versions/{version}/classify:
    { parameters: [*model, *version], post: { <<: *classify, operationId: versionClassify } }
  /v2/models/{model}/versions/{version}/embed:
    { parameters: [*model, *version], post: { <<: *embed, operationId: versionEmbed } }
  /v2/models/{model}/versions/{version}/infer:
    { parameters: [*model, *version], post: { <<: *infer, operationId: versionInfer } }
  /v2/models/{model}/versions/{version}/ready:
    { parameters: [*model, *version], get: { <<: *ready, operationId: versionReady } }
  /v2/models/{model}/versions/{version}/config:
    { parameters: [*model, *version], get: { <<: *config, operationId: versionConfig } }
  /v2/models/{model}/versions/{version}/stats:
    { parameters: [*model, *version], get: { <<: *stats, operationId: versionStatistics } }

  /v2/models/stats:
    get: { <<: *stats, operationId: statistics }
  /v2/repository/index:
    post:
      operationId: index
      tags: [models]
      summary: Each version that clients may ask for, and each model that could not be loaded
      requestBody:
        content:
          application/json:
            schema:
              description: 'With `{"ready": true}`, only those that can be served. All else is ignored.'
              examples: [{ ready: true }]
      responses:
        "200":
          description: The versions.
          content:
            application/json:
              schema:
                type: array
                items:
                  type: object
                  required: [name, version, state, reason]
                  properties:
                    { name: *text, version: *text, state: { enum: [READY, UNAVAILABLE] }, reason: *text }
        <<: *errors
  /v2:
    get:
      operationId: serverMetadata
      tags: [models]
      summary: tailcut's release, and the extensions of Triton's that it has
      responses:
        "200":
          description: The release.
          content:
            application/json:
              schema:
                type: object
                required: [name, version, extensions]
                properties: { name: *text, version: *text, extensions: *texts }
        <<: *errors
  /v2/health/live:
    get:
      operationId: live
      tags: [health]
      summary: Whether the process answers
      security: []
      responses:
        "200":
          description: It does.
          content:
            application/json:
              schema: { type: object, required: [live], properties: { live: { const: true } } }
        <<: *errors
  /v2/health/ready:
    get: { <<: *ready, operationId: ready, summary: Whether any model can be served, security: [] }
  /metrics:
    get:
      operationId: metrics
      tags: [health]
      summary: Prometheus's metrics. With tokens, a frontend has them only on its `--metrics` port
      responses:
        "200": { description: The metrics., content: { text/plain: { schema: *text } } }
        <<: *errors
  /openapi.json:
    get:
      operationId: openapi
      tags: [models]
      summary: This description
      responses:
        "200": { description: OpenAPI 3.1., content: { application/json: { schema: { type: object } } } }
        <<: *errors

components:
  securitySchemes:
    token: { type: http, scheme: bearer }

  parameters:
    model: { name: model, in: path, required: true, schema: { $ref: "#/components/schemas/Name" } }
    version: { name: version, in: path, required: true, schema: { $ref: "#/components/schemas/Name" } }
    models:
      name: models
      in: query
      description: >-
        Up to 8 models share the upload, each as `MODEL` or `MODEL/VERSION`, with commas between
        them. The answers are then under `results`. A model with no labels gives its embedding.
      schema: { type: string, examples: ["tags,nsfw/2"] }
    top:
      name: top
      in: query
      description: How many labels to give.
      schema: { type: integer, format: int64, minimum: 1, default: 5 }
    output:
      { name: output, in: query, description: "Which embedding, if the model has several.", schema: *text }
    id: { name: id, in: query, description: The answer repeats it., schema: *text }
    timeout: { name: timeout, in: query, schema: { $ref: "#/components/schemas/Timeout" } }
    priority: { name: priority, in: query, schema: { $ref: "#/components/schemas/Priority" } }
    exact_only: { name: exact_only, in: query, schema: { $ref: "#/components/schemas/ExactOnly" } }
    min_confidence:
      { name: min_confidence, in: query, schema: { $ref: "#/components/schemas/MinConfidence" } }
    digest:
      name: Content-Digest
      in: header
      description: RFC 9530's, with `sha-256` or `sha-512`. A body that differs is refused.
      schema: *text
    json_length:
      name: Inference-Header-Content-Length
      in: header
      description: >-
        How many of the body's bytes are JSON. Raw tensors follow them. With 0, the body is one row
        or one photo alone.
      schema: { type: integer, format: int64, minimum: 0 }

  requestBodies:
    Photos:
      required: true
      description: JPEG, PNG, WebP, GIF, HEIC or AVIF, whatever the `Content-Type` says.
      content:
        application/octet-stream:
          schema: { type: string, format: binary }
        multipart/form-data:
          schema:
            type: object
            properties:
              file:
                type: array
                description: Several files are answered under `photos`. The fields may have any names.
                items: { type: string, format: binary }
    Tensors:
      required: true
      content:
        application/json:
          schema: { $ref: "#/components/schemas/InferenceRequest" }
        application/octet-stream:
          schema: { type: string, format: binary, description: "The JSON, and then raw tensors." }

  responses:
    Failed:
      description: >-
        A refusal or an error. Only 429 `overloaded`, 503 `unavailable` and 504 `deadline` are worth
        a prompt retry.
      headers:
        reason: { required: true, schema: { $ref: "#/components/schemas/Reason" } }
      content: { application/json: { schema: { $ref: "#/components/schemas/Error" } } }
    Classified:
      description: At least one model has answered for at least one photo.
      content:
        application/json:
          schema:
            oneOf:
              - $ref: "#/components/schemas/Labels"
              - $ref: "#/components/schemas/SeveralModels"
              - $ref: "#/components/schemas/Album"
    Embedded:
      description: At least one model has answered for at least one photo.
      content:
        application/json:
          schema:
            oneOf:
              - $ref: "#/components/schemas/Embedding"
              - $ref: "#/components/schemas/SeveralModels"
              - $ref: "#/components/schemas/Album"
    Inferred:
      description: The outputs.
      headers:
        Inference-Header-Content-Length:
          { description: "If raw tensors follow the JSON, its length.", schema: *count }
      content:
        application/json: { schema: { $ref: "#/components/schemas/InferenceResponse" } }
        application/octet-stream: { schema: { type: string, format: binary } }
    Ready:
      description: It is ready.
      content:
        application/json:
          schema: { type: object, required: [ready], properties: { ready: { const: true } } }
    NotReady:
      description: No server is in reach, or this process is stopping.
      content:
        application/json:
          schema:
            oneOf:
              - { type: object, required: [ready], properties: { ready: { const: false } } }
              - $ref: "#/components/schemas/Error"
    Model:
      description: The metadata.
      content:
        application/json:
          schema:
            type: object
            required: [name, versions, platform, inputs, outputs, properties]
            properties:
              name: *text
              versions: *texts
              platform: *text
              inputs: { type: array, items: *tensor }
              outputs: { type: array, items: *tensor }
              properties:
                type: object
                description: The model's `default_deadline_ms`, and how an app may shrink a photo, such as `photo_short_side`.
                additionalProperties: *text
    Config:
      description: The configuration.
      content:
        application/json:
          schema:
            type: object
            required: [name, platform, backend, max_batch_size, input, output]
            properties:
              name: *text
              platform: *text
              backend: *text
              max_batch_size: *count
              input: { type: array, items: { type: object, properties: { <<: *port, format: *text } } }
              output: { type: array, items: { type: object, properties: *port } }
              parameters: { type: object, additionalProperties: { type: object, properties: { string_value: *text } } }
    Statistics:
      description: This frontend's counts for each version.
      content:
        application/json:
          schema:
            type: object
            required: [model_stats]
            properties:
              model_stats:
                type: array
                items:
                  type: object
                  properties:
                    name: *text
                    version: *text
                    last_inference: *count
                    inference_count: *count
                    execution_count: *count
                    inference_stats: { type: object, additionalProperties: *duration }

  schemas:
    Name: { type: string, pattern: "^[A-Za-z0-9._-]+$" }
    Timeout:
      type: number
      minimum: 0
      maximum: 60000000
      description: The deadline, in microseconds. With 0 or none, the model's default applies.
    Priority:
      description: Triton's level, of which 1 goes first, or `background`, which takes only idle lanes.
      oneOf: [{ type: integer, format: int64, minimum: 0 }, { const: background }]
    ExactOnly: { type: boolean, description: Asks for an exact answer or a refusal. }
    MinConfidence:
      { type: number, minimum: 0, maximum: 1, description: Declines less confident reconstructions. }
    Datatype:
      enum: [BOOL, UINT8, UINT16, UINT32, UINT64, INT8, INT16, INT32, INT64, FP16, BF16, FP32, FP64, BYTES]
    Duration: { type: object, properties: { count: *count, ns: *count } }
    Reason:
      enum:
        [overloaded, unavailable, deadline, model_failed, quarantined, bad_input, too_large, stalled,
         unknown_model, unknown_version, unauthenticated, unsupported, unknown_path, wrong_method,
         unknown_encoding]
    Error:
      type: object
      description: If no model answered for any photo, this is the first refusal, with all the others.
      required: [error, reason, cause]
      properties:
        error: { type: string, description: "The reason, what was wrong, and what to do." }
        reason: { $ref: "#/components/schemas/Reason" }
        cause: { type: string, description: What `tailcut status` counts it under. }
        results: *results
        photos: *photos
    Labels:
      type: object
      required: [model_name, model_version, digest, kind, labels, scores, classes]
      properties:
        <<: *marks
        labels: { <<: *texts, description: "Best first, in step with `scores` and `classes`." }
        scores:
          type: [array, "null"]
          items: { type: number }
          description: Probabilities, or null if the model's form is unknown.
        classes: { type: array, items: *count }
        tags: { <<: *texts, description: "From a tagger: every label that reaches its threshold." }
        why_no_scores: *text
    Embedding:
      type: object
      required: [model_name, model_version, digest, kind, embedding]
      properties: { <<: *marks, embedding: { type: array, items: { type: [number, "null"] } } }
    SeveralModels:
      type: object
      required: [results]
      not: { required: [error] }
      properties: { results: *results }
    Album:
      type: object
      required: [photos]
      properties: { photos: *photos }

    InferenceRequest:
      type: object
      required: [inputs]
      properties:
        id: { type: [string, "null"] }
        parameters:
          type: [object, "null"]
          description: Put this before `inputs`. A value may also be given as text, or be null.
          properties:
            timeout: { anyOf: [{ $ref: "#/components/schemas/Timeout" }, &as_text { type: [string, "null"] }] }
            priority: { anyOf: [{ $ref: "#/components/schemas/Priority" }, *as_text] }
            exact_only: { anyOf: [{ $ref: "#/components/schemas/ExactOnly" }, &bit { enum: [0, 1] }, *as_text] }
            min_confidence: { anyOf: [{ $ref: "#/components/schemas/MinConfidence" }, *as_text] }
            allow_partial:
              description: Keeps the answered rows when others are refused.
              anyOf: [{ type: boolean }, *bit, *as_text]
            binary_data_output: { type: [boolean, "null"] }
        inputs:
          type: array
          minItems: 1
          maxItems: 1
          items:
            type: object
            required: [name, datatype, shape]
            properties:
              name: *text
              datatype: { $ref: "#/components/schemas/Datatype" }
              shape: { type: array, items: *count }
              data:
                { type: array, items: {}, description: "Numbers, flat or nested. For BYTES, photos in base64." }
              parameters: { type: [object, "null"], properties: { binary_data_size: *count } }
        outputs:
          type: [array, "null"]
          items:
            type: object
            required: [name]
            properties:
              name: *text
              parameters:
                type: [object, "null"]
                properties:
                  binary_data: { type: [boolean, "null"] }
                  classification: { type: [integer, "null"], minimum: 0 }
    InferenceResponse:
      type: object
      required: [model_name, model_version, parameters, outputs]
      properties:
        model_name: *text
        model_version: *text
        id: *text
        parameters:
          type: object
          description: The `row_` members list each row's value, with commas between them.
          required: [kind, version, digest]
          properties:
            kind: { enum: [exact, reconstructed, partial] }
            version: *text
            digest: *text
            group: *group
            confidence: *confidence
            row_kinds: *text
            row_groups: *text
            row_confidences: *text
            row_reasons: *text
        outputs:
          type: array
          items:
            type: object
            required: [name, datatype, shape]
            properties:
              name: *text
              datatype: { $ref: "#/components/schemas/Datatype" }
              shape: { type: array, items: *count }
              data: { type: array, items: {}, description: Flat. A refused row's values are null. }
              parameters: { type: object, properties: { binary_data_size: *count } }
