"""A file of labels is taken only if it has one reading, or if `--labels-column` chooses one."""

import pytest

from tailcut.train import Unusable
from tailcut.train.executable import read_labels
from tailcut.train.subject import Subject
from test_recipes import deployed, saved_model

COLOURS = ["red", "green", "blue"]


@pytest.fixture
def read(tmp_path):
    model = saved_model(tmp_path / "model", {}, (3, 8, 8))

    def read(text: str, column=None):
        (file := tmp_path / "labels").write_text(text)
        if column is None:
            return read_labels(model, 3, file, {})
        return Subject(model, None, 1, mean=0, std=255, labels=file, labels_column=column).labels

    return read


@pytest.mark.parametrize(
    ("text", "names"),
    [
        ("name,label\nblue,2.0\nred,0.0\ngreen,1.0", COLOURS),
        ("2.000e+00,blue\n0.000e+00,red\n1.000e+00,green", COLOURS),
        ("2.0: blue\n0.0: red\n1.0: green", COLOURS),
        ('{"blue": 2.0, "red": 0.0, "green": 1.0}', COLOURS),
        (",label,colour\n0,0,red\n1,1,green\n2,2,blue", COLOURS),
        ("/m/011k07,red\n/m/0120dh,green\n/m/01_5g,blue", COLOURS),
        ("/m/011k07 red\n/m/0120dh green\n/m/01_5g blue", COLOURS),
        ("LabelName,DisplayName\n/m/011k07,red\n/m/0120dh,green\n/m/01_5g,blue", COLOURS),
        ("tag_id,name,category,count\n9999,red,9,70\n470,green,0,900\n2128,blue,0,8", COLOURS),
        ("id,name,currency\n0,5,EUR\n1,10,EUR\n2,20,EUR", ["5", "10", "20"]),
        ("id,name,count\n0,red,1000\n1,green,1001\n2,blue,998", COLOURS),
        ("name,weight,threshold\nred,2,0.3\ngreen,1.5,0.1\nblue,1,0.2", COLOURS),
        ("id,label\n0,1\n1,2\n2,3", ["1", "2", "3"]),
        ("0 Class 1\n1 Class 2\n2 Class 3", ["Class 1", "Class 2", "Class 3"]),
        ("Class 1\nClass 2\nClass 3", ["Class 1", "Class 2", "Class 3"]),
        ("0: Boeing 747\n1: ATR 72\n2: Audi A5 2012", ["Boeing 747", "ATR 72", "Audi A5 2012"]),
        ("Golf 2012\nPolo 2010\nFiat 500 2012", ["Golf 2012", "Polo 2010", "Fiat 500 2012"]),
    ],
)
def test_a_file_with_one_reading_needs_no_flag(read, text, names):
    assert read(text) == names


@pytest.mark.parametrize(
    ("text", "column", "names"),
    [
        ("id,label,currency\n0,5,EUR\n1,10,EUR\n2,20,USD", "label", ["5", "10", "20"]),
        ("label,mood\n1,sad\n2,calm\n3,glad", "label", ["1", "2", "3"]),
        ("name,class\nred,warm\ngreen,cold\nblue,cool", "Name", COLOURS),
        ("0,5,EUR\n1,10,USD\n2,20,CHF", "2", ["5", "10", "20"]),
        ("40,red,0,9\n41,green,0,9\n42,blue,0,9", "2", COLOURS),
        ("id;en;de\n2;blue;blau\n0;red;rot\n1;green;grün", "en", COLOURS),
        ("id,name\n1,red\n2,green\n4,blue", "name", COLOURS),
        ("Paints\nred\ngreen\nblue", "paints", COLOURS),
        ("cat 500\ndog 90\ncow 40", "line", ["cat 500", "dog 90", "cow 40"]),
        ("cat 500\ndog 2000\ncow 40", "line", ["cat 500", "dog 2000", "cow 40"]),
        ("Boeing 747\nAirbus 320\nATR 72", "line", ["Boeing 747", "Airbus 320", "ATR 72"]),
        ("label,count\n0,5923\n1,6742\n2,5958", "label", ["0", "1", "2"]),
        ("70 cat\n80 dog\n90 cow", "line", ["70 cat", "80 dog", "90 cow"]),
        ("# pets\ncat\ndog", "line", ["# pets", "cat", "dog"]),
        ("label\ncat\ndog", "line", ["label", "cat", "dog"]),
    ],
)
def test_one_with_several_is_refused_until_the_flag_chooses(read, text, column, names):
    with pytest.raises(Unusable, match="--labels-column"):
        read(text)
    assert read(text, column=column) == names


@pytest.mark.parametrize(
    "text",
    [
        "name;label\nblue;2,0\nred;0,0\ngreen;1,0",
        "name,code\nblue,C2\nred,C0\ngreen,C1",
        "name,label\nblue,12\nred,10\ngreen,11",
        "name,y\nblue,12\nred,10\ngreen,11",
        "name,target\nblue,2.0\nred,\ngreen,1.0",
    ],
)
@pytest.mark.parametrize("column", [None, "name"])
def test_the_rows_order_is_not_taken_while_a_column_may_give_another(read, text, column):
    with pytest.raises(Unusable, match="another order|class's number"):
        read(text, column=column)


@pytest.mark.parametrize(
    ("text", "column", "phrase"),
    [
        ("id,currency\n0,EUR\n1,EUR\n2,EUR", None, "every class"),
        ("0 cat 500\n1 dog 90\n2 cow 40", None, "between its columns"),
        ("0: cat: red\n1: dog: tan\n2: cow: grey", None, "between its columns"),
        ("a,b\nc,d\ne,f", "3", "no column `3`"),
        ("a,b\nc,d\ne,f", "name", "no column `name`"),
        ("cat 500\ndog 90\ncow 40", "1", "not a table"),
    ],
)
def test_a_column_that_has_no_names_is_refused(read, text, column, phrase):
    with pytest.raises(Unusable, match=phrase):
        read(text, column=column)


def test_deploy_takes_the_flag(nodes, tmp_path):
    model = saved_model(tmp_path / "model", {}, (3, 8, 8))
    (file := tmp_path / "labels.csv").write_text("en,de\nred,rot\ngreen,grün\nblue,blau\n")
    assert deployed(nodes, model, labels=file, labels_column="en")["output"]["labels"] == COLOURS
