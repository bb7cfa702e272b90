"""Labels files as people save them name the right classes, in `deploy` and `train` alike."""

import json

import onnx
import pytest

from open_bugs import final_check, open_bug
from tailcut.train import Unusable
from tailcut.train.model import Model
from test_recipes import deployed, saved_model
from test_upgrade import PREVIOUS
from variants import bare_ending_in, widened

NAMES = ["red, scarlet", "lime's green", "bleu pâle"]
SHAPE = (3, 8, 8)


def lines(form: str, order=(2, 0, 1), first=0) -> str:
    return "".join(form.format(number=x + first, name=NAMES[x]) + "\n" for x in order)


READABLE = {
    "plain": "\n".join(NAMES),
    "from Windows": "\ufeff" + "\r\n".join(NAMES) + "\r\n\r\n",
    "carriage returns": "\r".join(NAMES),
    "spaces": lines("  {name} \t", range(3)),
    "blank lines": "\n\n".join(NAMES),
    "quoted": lines('"{name}",', range(3)),
    "numbered": lines("{number}: {name}"),
    "commas": lines("{name},", range(3)),
    "numbered with an arrow": lines("{number} -> {name}"),
    "numbered with a space": lines("{number} {name}"),
    "numbered with a tab": lines("{number}\t{name}"),
    "numbered from 1": lines("{number}. {name}", first=1),
    "CSV": lines('{number},"{name}"'),
    "CSV with a heading": "id,name\n" + lines('{number},"{name}"'),
    "CSV with empty rows": "id,name\n,\n" + lines('{number},"{name}"') + ",\n",
    "CSV with more columns": "id,name,note\n" + lines('{number},"{name}",x'),
    "CSV under a title": "Colours,,\n,,\nName,tag_id,count\n"
    + lines('"{name}",4{number},7', range(3)),
    "CSV of one column": "label\n" + lines('"{name}"', range(3)),
    "CSV with an empty column": "name,\n" + lines('"{name}",', range(3)),
    "numbered under a heading": "names:\n" + lines("  {number}: {name}"),
    "CSV from its second column": ",name\n" + lines(',"{name}"', range(3)),
    "CSV from pandas": ",0\n" + lines('{number},"{name}"', range(3)),
    "semicolons": "class;name;synset\n" + lines("{number};{name};n0144076{number}"),
    "numbered with a comma": lines("{number}, {name}"),
    "numbers last": lines("{name}: {number}"),
    "numbers last, from 1": lines("{name}: {number}", range(3), first=1),
    "YAML list": lines("  - {name}", range(3)),
    "synsets": lines("n0144076{number} {name}", range(3)),
    "numbered synsets": lines("{number}  n0144076{number}  {name}"),
    "Python dict": repr({x: NAMES[x] for x in (2, 0, 1)}).replace(", 0", ",\n 0"),
    "Python list": repr(NAMES)[:-1] + ",\n]",
    "Python assignment": "classes = " + repr(NAMES).replace("', ", "',\n").replace('", ', '",\n'),
    "Python tuple": "CLASSES: tuple[str, ...] = " + repr(tuple(NAMES)),
    "Python 2, with comments": "classes = [" + "".join(f"u{x!r},  # it's\n" for x in NAMES) + "]",
    "Python escapes": ascii(NAMES),
    "JSON list": json.dumps(NAMES, indent=1),
    "id2label": json.dumps({"model_type": "vit", "id2label": {x: NAMES[x] for x in (2, 0, 1)}}),
    "class_to_idx": json.dumps({name: NAMES.index(name) for name in sorted(NAMES)}),
    "Keras": json.dumps({x: [f"n0144076{x}", name] for x, name in enumerate(NAMES)}),
}
WITH_NUMBERS = [["2", "0", "1"], ["0-2", "3-9", "10-19"], ["50 km/h", "30 km/h", "stop"]]
WITH_NUMBERS += [["age: [0, 18)", "size=[5-9]", "sad :("]]
WITH_NUMBERS += [[",", "'", "["], ["Smith, Ann", "Lee, Bo", "Roe, Cy"], ['"Heroes"', "'a'", "b,"]]
WITH_NUMBERS += [["rating:safe", "rating:questionable", "rating:explicit"]]
WITH_NUMBERS += [["Golf, 2012", "Polo, 2010", "Up, 2015"]]
WITH_NUMBERS += [["001.Cat", "002.Dog", "003.Cow"]]


@pytest.mark.parametrize(
    ("text", "names"),
    [pytest.param(text, NAMES, id=form) for form, text in READABLE.items()]
    + [("\n".join(names), names) for names in WITH_NUMBERS]
    + [('{"id2label": {"0": 1, "1": 2, "2": 3}}', list("123")), ("[3, 1, 2]", list("312"))]
    + [("[1.10, 1e3, -0]", ["1.10", "1e3", "-0"]), ("[00, 01, 1.50]", ["00", "01", "1.50"])]
    + [("id,name\n0,00\n1,01\n2,1.0", ["00", "01", "1.0"])]
    + [("{0: 5, 1: 7, 2: 9}", list("579")), ("{5: 0, 7: 1, 9: 2}", list("579"))],
)
def test_each_class_gets_its_own_name(nodes, tmp_path, text, names):
    model = saved_model(tmp_path / "model", {"config.json": {"id2label": {0: "other"}}}, SHAPE)
    (file := tmp_path / "labels").write_bytes(text.encode())
    assert deployed(nodes, model, labels=file)["output"]["labels"] == names
    assert Model(model, mean=0, std=255).read_labels(file) == names


@pytest.mark.parametrize(
    ("content", "phrase"),
    [
        (b"a\nb", "2 names for 3 classes"),
        (b"", "0 names for 3 classes"),
        (b"0: a\n1: b\n1: c", "shares the number 1"),
        (b"0: a\n1: b\n3: c", "no line has the number 2"),
        (b"0: a\nb\n2: c", 'the line "b" has none'),
        (b"id,name\n0,a\n2,c", "no line has the number 1"),
        (b"id,name\n0,a\n1,b", "2 names for 3 classes"),
        (b"7,a,x\n8,b,y\n9,c,z", "table of 3 columns"),
        (b"cat\tKatze\ndog\tHund\ncow\tKuh", "table of 2 columns"),
        (b"70,a,x\n80,b\n90,c,x", "same number of columns"),
        (b'{"0": "a", "1": "b", "1": "c", "2": "d"}', "shares the number 1"),
        (b'{"a": 3, "b": 1, "c": 2}', "another column"),
        (b"70 a 0\n80 b 0\n90 c 0", "spaces between its columns"),
        (b"n02119789 1 fox\nn02100735 2 setter\nn02110185 3 husky", "spaces between its columns"),
        (b"road 128 64 128\nsea 0 0 90\nsky 70 70 70", "spaces between its columns"),
        (b"   name  count\n0   cat     50\n1   dog     90\n2   cow     40", "between its columns"),
        (b"cat      pet\ndog      pet\nsea lion wild", "spaces between its columns"),
        (b"0:cat:pet\n1:dog:pet\n2:cow:farm", "only colons"),
        (b"cat:500\ndog:90\ncow:40", "only colons"),
        (b"item { id: 1 name: 'a' }\n" * 3, "only colons"),
        (b'{"labels": ["a", "b", "c"], "names": ["c", "b", "a"]}', "several lists"),
        (b"{'a', 'b', 'c'}", "no order"),
        (b'["a", null, "c"]', "where a name should be"),
        (b"1 star\n2 stars\n3 stars", "or a part of its name"),
        (b"cat 2\ndog 0\ncow 1", "or a part of its name"),
        (b"2-cow\n0-cat\n1-dog", "or a part of its name"),
        (b"002.Dog\n001.Cat\n003.Cow", "or a part of its name"),
        (b"[2] cow\n[0] cat\n[1] dog", "neither JSON nor"),
        (b"1:1\n2:3\n3:2", "or a part of its name"),
        (b"name,count\ncat,3\ndog,1\ncow,2", "another column"),
        (b"count,name\n3,cat\n1,dog\n2,cow", "another column"),
        (b"id,kind,note\n0,cat,x\n1,dog,y\n2,cow,z", "table of 3 columns"),
        (b",name,id\n0,cow,2\n1,cat,0\n2,dog,1", "another column"),
        (b'{"a": "b", "c": "d", "e": "f"}', "where a class's number should be"),
        (b"[('2', 'c'), ('0', 'a'), ('1', 'b')]", "where a name should be"),
        (b"import os\nclasses = ['a',\n'b', 'c']", "source code"),
        (b"train: a\nnc: 3\nnames: ['a', 'b', 'c']", "source code"),
        (b"{0: 1, 1: 2, 2: 3}", "keys or the values"),
        (b"np.array(['a',\n'b',\n'c'])", "source code"),
        (b'["a" "b" "c"]', "neither JSON nor"),
        (b'["a",\n"b",\n"c"', "neither JSON nor"),
        ("a\nb\nc".encode("utf-16"), "valid UTF-8"),
        ("a\nb\nc".encode("utf-16-le"), "not UTF-8"),
        ("\n".join(NAMES).encode("cp1252"), "valid UTF-8"),
    ],
)
def test_a_file_that_leaves_a_doubt_is_refused(nodes, tmp_path, content, phrase):
    model = saved_model(tmp_path / "model", {}, SHAPE)
    (file := tmp_path / "labels").write_bytes(content)
    said = nodes.run("deploy", model, "--labels", file, check=False).stderr
    assert phrase in said and str(file) in said
    with pytest.raises(Unusable, match=phrase):
        Model(model, mean=0, std=255).read_labels(file)


@pytest.mark.parametrize(
    ("form", "first"), [("{}. {}", 1), ("{} - {}", 1), ("{} {}", 0), ("{}: {}", 1), ("{},{}", 0)]
)
def test_numbered_lines_that_are_sorted_as_folders_are_refused(nodes, tmp_path, form, first):
    model = bare_ending_in(tmp_path / "m.onnx", widened("raw", "y", 12), ["y"])
    names, file = list("lkjihgfedcba"), tmp_path / "labels"
    numbered = [form.format(*it) for it in enumerate(names, first)]
    file.write_text("\n".join(sorted(numbered)))
    said = nodes.run("deploy", model, "--form=logits", "--labels", file, check=False).stderr
    assert "or a part of its name" in said and "JSON list" in said
    file.write_text("\n".join(numbered))
    assert Model(model, form="logits").read_labels(file) == names


@pytest.mark.parametrize(
    ("file", "write"),
    [
        ("labels.json", json.dumps),
        ("labels.py", lambda names: repr({int(key): name for key, name in names.items()})),
        ("labels.yaml", lambda names: "".join(f"{key}: {name}\n" for key, name in names.items())),
    ],
)
def test_a_map_whose_keys_could_be_folders_is_never_reordered(tmp_path, file, write):
    model = Model(
        bare_ending_in(tmp_path / "m.onnx", widened("raw", "y", 12), ["y"]), form="logits"
    )

    def read(keys):
        (tmp_path / file).write_text(write({str(key): f"name {key}" for key in keys}))
        return model.read_labels(tmp_path / file)

    for keys in sorted(range(1, 13), key=str), sorted(range(12), key=str), range(12, 0, -1):
        with pytest.raises(Unusable, match="sorts as 1, 10, 2"):
            read(keys)
    assert read(range(1, 13)) == [f"name {key}" for key in range(1, 13)]
    assert read(range(11, -1, -1)) == [f"name {key}" for key in range(12)]


@open_bug("the same file could name a data set's folders, or be a table with spaces")
@pytest.mark.parametrize("file", ["labels.json", "labels.txt"])
def test_sound_labels_need_no_flag(nodes, tmp_path, file):
    model = bare_ending_in(tmp_path / "m.onnx", widened("raw", "y", 12), ["y"])
    names = [f"{maker} {707 + 10 * key} {key + 2}00" for key, maker in enumerate("ABCDEFGHIJKL")]
    by_key = json.dumps({str(key): name for key, name in enumerate(names)}, sort_keys=True)
    (labels := tmp_path / file).write_text(by_key if "json" in file else "\n".join(names))
    plain = nodes.run("deploy", model, "--form=logits", "--labels", labels, check=False)

    hint, flags = "`--labels-column`", ["--labels-column=line"]
    if "json" in file:
        labels.write_text(f'{{"id2label": {by_key}}}')
        hint, flags = "`id2label`", []
    assert hint in plain.stderr or not plain.returncode
    nodes.run("deploy", model, "--name=other", "--form=logits", "--labels", labels, *flags)
    final_check(not plain.returncode, plain.stderr)


def test_id2label_is_read_by_its_keys_as_transformers_sorts_them(tmp_path):
    model = bare_ending_in(tmp_path / "m.onnx", widened("raw", "y", 12), ["y"])
    names = {str(key): f"name {key}" for key in range(12)}
    (config := tmp_path / "config.json").write_text(json.dumps({"id2label": names}, sort_keys=True))
    for file in None, config:
        assert Model(model, form="logits").read_labels(file) == list(names.values())


def test_names_in_the_files_metadata_are_its_labels(nodes, tmp_path):
    proto = onnx.load(model := saved_model(tmp_path / "model", {}, SHAPE))
    onnx.helper.set_model_props(proto, {"names": str(dict(enumerate(NAMES)))})
    onnx.save(proto, model)
    assert deployed(nodes, model)["output"]["labels"] == NAMES
    assert Model(model, mean=0, std=255).read_labels(None) == NAMES

    # Release 0.5 read no names there, and its command can be given again.
    nodes.run("deploy", model, "--name=old", program=PREVIOUS)
    assert "stored already, with no labels" in nodes.run("deploy", model, "--name=old").stderr
    model.with_name("config.json").write_text(json.dumps({"label_names": NAMES[::-1]}))
    assert "has others" in nodes.run("deploy", model, "--name=new", check=False).stderr


@pytest.mark.parametrize("form", ["Grade - {}", "Stage: {}", "{} stars"])
def test_lines_that_differ_only_in_their_numbers_are_refused_as_ambiguous(nodes, tmp_path, form):
    model = bare_ending_in(tmp_path / "m.onnx", widened("raw", "y", 12), ["y"])
    (file := tmp_path / "labels").write_text("\n".join(map(form.format, range(12))))
    said = nodes.run("deploy", model, "--form=logits", "--labels", file, check=False).stderr
    assert "or a part of its name" in said and "JSON list" in said


@pytest.mark.parametrize(
    ("config", "names"),
    [
        ({"id2label": {x: NAMES[x] for x in (2, 0, 1)}}, NAMES),
        ({"id2label": {0: 1, 1: 2, 2: 3}}, ["1", "2", "3"]),
        ({"label_names": NAMES}, NAMES),
        ({"id2label": {x: f"LABEL_{x}" for x in range(2)}}, None),
    ],
)
def test_a_configuration_names_the_classes(nodes, tmp_path, config, names):
    model = saved_model(tmp_path / "model", {"config.json": config}, SHAPE)
    assert deployed(nodes, model)["output"]["labels"] == names
    assert Model(model, mean=0, std=255).read_labels(None) == names


def test_a_configuration_with_another_models_classes_is_refused(nodes, tmp_path):
    model = saved_model(tmp_path / "model", {"config.json": {"id2label": {0: "a", 1: "b"}}}, SHAPE)
    said = nodes.run("deploy", model, check=False).stderr
    assert "`id2label` in" in said and "2 names for 3 classes" in said


@pytest.mark.parametrize(
    "names",
    ["\n  2: 'a # b'\n  0: cat  # checked\n  1: no", " [cat, no, 'a # b']"],
)
def test_a_data_sets_yaml_names_the_classes(nodes, tmp_path, names):
    (file := tmp_path / "data.yaml").write_text(f"---\n# Pets\ntrain: images\nnames:{names}\n")
    manifest = deployed(nodes, saved_model(tmp_path / "model", {}, SHAPE), labels=file)
    assert manifest["output"]["labels"] == ["cat", "no", "a # b"]


@pytest.mark.parametrize(
    "names", [["00", "01", "1.10"], ["0x1F", "1e3", "1_0"], ["null", "True", "~"]]
)
def test_names_in_yaml_keep_their_spelling(tmp_path, names):
    (file := tmp_path / "data.yaml").write_text(f"names: [{', '.join(names)}]\n")
    model = Model(saved_model(tmp_path / "model", {}, SHAPE), mean=0, std=255)
    assert model.read_labels(file) == names
