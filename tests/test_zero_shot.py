"""SigLIP and CLIP with the user's own labels. The models are tiny, with random weights."""

import io
import json
import re
import string

import numpy as np
import pytest

from clients import request
from tailcut.train import train
from tailcut.train.subject import NO_TAGS, Subject
from test_hub import export_apart, offline, photo  # noqa: F401
from test_train import any_parity_is_kept  # noqa: F401
from test_train_derived import paint

LABELS = ["a cat", "Snowy owl!", "pizza"]


def saved(folder, kind: str):
    import sentencepiece
    import torch
    import transformers

    torch.manual_seed(0)
    folder.mkdir()
    if kind == "Siglip":
        sentencepiece.SentencePieceTrainer.train(
            sentence_iterator=iter([string.ascii_lowercase, "this is a photo"]),
            model_writer=(pieces := io.BytesIO()),
            model_type="char",
            minloglevel=2,
        )
        (folder / "spiece.model").write_bytes(pieces.getvalue())
        tokenizer, text = transformers.SiglipTokenizer(str(folder / "spiece.model")), {}
        images = transformers.SiglipImageProcessor(size={"height": 32, "width": 32})
    else:
        letters = [x + end for x in string.ascii_lowercase + ".!" for end in ("", "</w>")]
        words = [*letters, "<|startoftext|>", "<|endoftext|>"]
        tokenizer = transformers.CLIPTokenizer({x: n for n, x in enumerate(words)}, [])
        text = {"bos_token_id": len(letters), "eos_token_id": len(letters) + 1}
        images = transformers.CLIPImageProcessor(size={"shortest_edge": 32}, crop_size=32)
    sizes = {"hidden_size": 16, "intermediate_size": 32, "num_hidden_layers": 1}
    sizes |= {"num_attention_heads": 2}
    architecture = getattr(transformers, f"{kind}Model")
    config = architecture.config_class(
        text_config=sizes | text | {"vocab_size": 64},
        vision_config=sizes | {"image_size": 32, "patch_size": 8},
    )
    model = architecture(config)
    with torch.no_grad():
        model.logit_scale.fill_(2.5)
        getattr(model, "logit_bias", torch.zeros(1)).fill_(-0.5)
    for part in model, images, tokenizer:
        part.save_pretrained(folder)
    export_apart(folder)
    return transformers.pipeline("zero-shot-image-classification", str(folder))


def check(frontend, photo, pipeline, labels: list[str], **options) -> dict:  # noqa: F811
    answer = request(frontend, "/classify", photo.read_bytes())[1]
    own = {x["label"]: x["score"] for x in pipeline(str(photo), candidate_labels=labels, **options)}
    assert dict(zip(answer["labels"], answer["scores"], strict=True)) == pytest.approx(
        own, abs=2e-3
    )
    assert np.ptp(answer["scores"]) > 0.01
    return answer


def test_clip_chooses_between_labels_in_the_users_sentence(nodes, tmp_path, photo):  # noqa: F811
    pipeline = saved(folder := tmp_path / "net", "CLIP")
    file = tmp_path / "labels.txt"
    for content, flags, said in [
        ("cat\ndog\ncat", [], "`cat` 2 times"),
        ("\n", [], "or none"),
        ("[1, ", [], "neither JSON nor"),
        ("cat, dog, bird", [], "one label or several"),
        ("Label\ncat\ndog", [], '"Label" could be a heading'),
        ("Our list\nkeywords\ncat", [], '"Our list" could be a heading'),
        ("our list\nkeywords\ncat", [], '"keywords" could be a heading'),
        ("cat\ndog\nFood:\npizza", [], '"Food:" could be a heading'),
        ("german,english\nkatze,cat\nhund,dog", ["--labels-column=2"], '"english" could be a'),
        ("cat\n# later\ndog", [], "a comment"),
        ("cat\ndog", ["--prompt=a photo"], "must have one `{}`"),
    ]:
        file.write_text(content)
        refused = nodes.run("deploy", folder, "--labels", file, *flags, check=False)
        assert refused.returncode and said in refused.stderr and "Traceback" not in refused.stderr

    (bare := tmp_path / "bare").mkdir()
    for name in "config.json", "model.onnx":
        (bare / name).write_text("{}")
    refused = nodes.run("deploy", bare, "--labels", file, "--prompt={}", check=False)
    assert refused.returncode and "`--prompt` is for SigLIP" in refused.stderr

    file.write_text(json.dumps(labels := ["label", *LABELS]))
    said = nodes.run("deploy", folder, "--labels", file, "--prompt", prompt := "a sketch of {}")
    assert "`a sketch of label` to `a sketch of pizza` (4 in all)" in said.stderr
    nodes.server().ready()
    assert "tags" not in check(
        nodes.frontend(), photo, pipeline, labels, hypothesis_template=prompt
    )


@pytest.mark.usefixtures("any_parity_is_kept")
def test_siglip_is_a_tagger_whose_new_labels_need_no_new_export(nodes, tmp_path, photo):  # noqa: F811
    pipeline = saved(folder := tmp_path / "net", "Siglip")
    (file := tmp_path / "labels.txt").write_text("\ufeff" + "\r\n".join(LABELS) + "\r\n\r\n")
    said = nodes.run("deploy", folder, "--labels", file).stderr
    assert "exporting" not in said and "reading 3 new labels" in said
    nodes.server().ready()
    assert "tags" in check(frontend := nodes.frontend(), photo, pipeline, LABELS)

    file.write_text("\n".join(labels := LABELS[:0:-1]))
    deployed = nodes.run("deploy", folder, "--labels", file, "--version=2")
    assert "exporting" not in deployed.stderr and "new labels" not in deployed.stderr
    assert "warning: version `2` has the tensors" in deployed.stderr
    [hinted] = re.findall(r"`tailcut (rollout [^`]*)`", deployed.stdout)
    nodes.run(*hinted.split(), "--hold-s=0")
    check(frontend, photo, pipeline, labels)

    (photos := tmp_path / "photos").mkdir()
    paint(photos, 32, 32)
    report = train(folder, photos, tmp_path / "out", labels=labels, steps=0, minutes=0.2, k=2)
    manifest = json.loads((report.bundle / "manifest.json").read_text())
    assert (manifest["output"]["form"], manifest["output"]["labels"]) == ("tag-logits", labels)
    assert "parity.onnx" in manifest["files"]

    for threshold in 0.001, 0.999:
        subject = Subject(folder, None, 1, labels=labels, threshold=threshold)
        subject.open_photos(photos)
        subject.hold_out(seconds=0.1)
        assert (NO_TAGS in subject.doubts) == (threshold > 0.5)
