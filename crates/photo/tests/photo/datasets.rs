//! Finding images and their labels on disk.

use std::fs;

use image::{GrayImage, Luma};
use serde_json::{Value, json};
use tailcut_photo::Dataset;
use tempfile::TempDir;

use crate::support::{Scratch, assert_refused};

/// Opens `dir` for a model of three classes and 1x2 grey pixels.
fn open(dir: &TempDir, labels: Value) -> anyhow::Result<Dataset> {
    let output = json!({"name": "scores", "classes": 3, "form": "logits", "labels": labels});
    let bundle = Scratch::coded("sum", 2, [1, 1, 2]).set("/output", output).open().unwrap();
    Dataset::open(dir, &bundle)
}

fn photos(paths: &[&str]) -> TempDir {
    let dir = TempDir::new().unwrap();
    for path in paths.iter().map(|path| dir.path().join(path)) {
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        GrayImage::from_pixel(4, 4, Luma([9])).save(path).unwrap();
    }
    dir
}

fn write_idx(dir: &TempDir, name: &str, shape: &[u32], values: &[u8]) {
    let sides: Vec<u8> = shape.iter().flat_map(|side| side.to_be_bytes()).collect();
    let content = [&[0, 0, 8, shape.len() as u8], &*sides, values].concat();
    fs::write(dir.path().join(name), content).unwrap();
}

fn labels(data: &Dataset) -> Option<Vec<usize>> {
    (0..data.len()).map(|index| data.label(index)).collect()
}

#[test]
fn subfolders_are_classes_by_label_by_number_or_by_order() {
    let check = |paths, names, expected: Option<&[usize]>| {
        assert_eq!(labels(&open(&photos(paths), names).unwrap()).as_deref(), expected, "{paths:?}");
    };
    check(&["cat/a.png", "dog/b.JPG"], json!(["dog", "owl", "cat"]), Some(&[2, 0]));
    check(&["2/a.png", "2/deeper/b.png"], Value::Null, Some(&[2, 2]));
    check(&["c/a.png", "a/b.png", "b/c.png", ".cache/d.png"], Value::Null, Some(&[0, 1, 2]));
    check(&["train/0/a.png", "train/0/b.png", "val/1/c.png"], Value::Null, Some(&[1]));
    check(&["train2017/0/a.png", "val2017/1/c.png"], Value::Null, Some(&[1]));
    check(&["a train/a.png", "test tube/b.png", "train/c.png"], Value::Null, Some(&[0, 1, 2]));
    check(&["holiday/a.png", "wedding/b.png"], Value::Null, None);
    check(&["0/a.png", "loose.png"], Value::Null, None);
}

#[test]
fn a_folder_without_images_is_refused() {
    let dir = photos(&[]);
    fs::write(dir.path().join("notes.txt"), "").unwrap();
    assert_refused(open(&dir, Value::Null), &["no images", "hint:"]);
}

#[test]
fn idx_files_give_the_test_set_and_only_that() {
    let dir = TempDir::new().unwrap();
    write_idx(&dir, "train-images-idx3-ubyte", &[1, 1, 2], &[0, 0]);
    assert_refused(open(&dir, Value::Null), &["no `t10k-images-idx3-ubyte`"]);

    write_idx(&dir, "t10k-images-idx3-ubyte", &[2, 1, 2], &[1, 2, 3, 4]);
    let data = open(&dir, Value::Null).unwrap();
    assert_eq!((data.input(1).unwrap().to_vec(), labels(&data)), (vec![3, 4], None));

    write_idx(&dir, "t10k-labels-idx1-ubyte", &[2], &[2, 0]);
    assert_eq!(labels(&open(&dir, Value::Null).unwrap()), Some(vec![2, 0]));
}

#[test]
fn damaged_idx_files_are_refused_by_name() {
    let (images, labels) = ("t10k-images-idx3-ubyte", "t10k-labels-idx1-ubyte");
    for (file, shape, values, phrase) in [
        (images, &[2, 1, 2][..], &[1, 2, 3][..], "do not fit"),
        (images, &[u32::MAX; 3], &[], "do not fit"),
        (images, &[2, 0, 0], &[], "not a list of images"),
        (labels, &[1], &[0], "1 labels for 2 images"),
        (labels, &[2], &[0, 3], "the label 3"),
    ] {
        let dir = TempDir::new().unwrap();
        write_idx(&dir, images, &[2, 1, 2], &[0; 4]);
        write_idx(&dir, file, shape, values);
        assert_refused(open(&dir, Value::Null), &[file, phrase]);
    }
}

#[test]
fn numbered_folders_are_read_in_the_order_that_the_model_bears_out() {
    let paths = Vec::from_iter((0..12).map(|class| format!("{class}/a.png")));
    let dir = photos(&Vec::from_iter(paths.iter().map(String::as_str)));
    let bundle = Scratch::coded("sum", 2, [1, 1, 2]).set("/output/classes", json!(12));
    let data =
        Dataset::open(dir.path(), &bundle.set("/output/labels", Value::Null).open().unwrap())
            .unwrap();
    for given in [Vec::from_iter(0..12), [0, 1, 10, 11].into_iter().chain(2..10).collect()] {
        assert_eq!(data.truth(given.iter().copied().enumerate()), Some(&given[..]));
    }
}

#[test]
fn numbered_folders_are_classes_only_if_the_model_bears_them_out() {
    let paths = Vec::from_iter((0..12).map(|photo| format!("0{}/{photo}.png", 1 + photo / 6)));
    let dir = photos(&Vec::from_iter(paths.iter().map(String::as_str)));
    for names in [Value::Null, json!(["cat", "dog", "owl"]), json!(["01", "02", "03"])] {
        let data = open(&dir, names).unwrap();
        let has_truth = |given: Vec<usize>| data.truth(given.into_iter().enumerate()).is_some();
        let mut right = labels(&data).unwrap();
        assert!(!has_truth(vec![right[0]; 12]));
        assert!(!has_truth(Vec::from_iter((0..12).map(|photo| photo % 3))));
        right.swap(0, 11);
        assert!(has_truth(right));
    }
}
