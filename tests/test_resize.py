"""A recipe gives Pillow's pixels, and a bundle without one keeps those that it always had."""

import hashlib
import json
import shutil
import zlib
from itertools import product

import numpy as np
import pytest
import torch
from PIL import Image, ImageOps

from clients import Triton, request
from fleets import DEMO_BUNDLE, ROOT, TAILCUT, Fleet, rewrite_manifest
from nodes import ANY_PORT
from tailcut.train.executable import read_photos
from test_photos import SHAPE, mirror
from test_pixels import PAD, exif, saved
from test_recipes import saved_model, timm
from test_upgrade import earlier, previous  # noqa: F401

COLOUR = (124, 116, 10)


def noise(size: tuple[int, int]) -> Image.Image:
    return Image.fromarray(np.random.default_rng(0).integers(0, 256, (*size[::-1], 3), np.uint8))


# Pairs are a width and a height. `resized` and `corner` are those of torchvision, timm or
# transformers, and a corner outside the photo means padding.
@pytest.mark.parametrize(
    ("resize", "resize_to", "rounding", "target", "size", "resized", "corner"),
    [
        ("squeeze", (224, 224), "even", (224, 224), (500, 375), (224, 224), (0, 0)),
        ("squeeze", (224, 224), "even", (224, 224), (224, 375), (224, 224), (0, 0)),
        ("squeeze", (235, 235), "even", (224, 224), (500, 375), (235, 235), (6, 6)),
        ("crop", (256, 256), "even", (224, 224), (500, 375), (341, 256), (58, 16)),
        ("crop", (256, 256), "even", (224, 224), (334, 500), (256, 383), (16, 80)),
        ("crop", (256, 256), "down", (224, 224), (334, 500), (256, 383), (16, 79)),
        ("crop", (235, 235), "even", (224, 224), (500, 333), (352, 235), (64, 6)),
        ("crop", (224, 224), "even", (224, 224), (90, 91), (224, 226), (0, 1)),
        ("crop", (146, 109), "even", (128, 96), (500, 333), (164, 109), (18, 6)),
        ("pad", (224, 224), "even", (224, 224), (500, 333), (224, 149), (0, -37)),
        ("pad", (235, 235), "even", (224, 224), (333, 500), (157, 235), (-33, 6)),
        ("pad", (128, 96), "even", (128, 96), (900, 2), (128, 1), (0, -47)),
    ],
)
def test_a_recipe_gives_pillows_pixels_however_the_photo_is_stored(
    tmp_path, resize, resize_to, rounding, target, size, resized, corner
):
    files = [tmp_path / f"{turn}.jpg" for turn in range(1, 9)]
    for turn, file in enumerate(files, 1):
        noise(size if turn <= 4 else size[::-1]).save(file, exif=exif(turn), quality=95)
    for interpolation, mode in [("bilinear", "RGB"), ("bicubic", "RGB"), ("lanczos", "L")]:
        recipe = {"resize_to": resize_to[::-1], "interpolation": interpolation}
        spec = {"resize": resize, "recipe": recipe | {"rounding": rounding, "pad_colour": COLOUR}}
        rows = read_photos(files, (len(mode), *target[::-1]), spec)
        for file, found in zip(files, rows, strict=True):
            photo = ImageOps.exif_transpose(Image.open(file)).convert(mode)
            photo = photo.resize(resized, Image.Resampling[interpolation.upper()])
            expected = Image.new("RGB", target, COLOUR).convert(mode)
            expected.paste(photo, (-corner[0], -corner[1]))
            levels = np.abs(found - np.atleast_3d(expected).transpose(2, 0, 1).astype(int))
            # The other order of the two passes changes a fifth of the values.
            assert levels.max() <= 2 and (levels > 0).mean() < 0.02, (file.name, interpolation)


def unsmoothed(photo: Image.Image, size: tuple[int, int], interpolation: str) -> Image.Image:
    """PyTorch stands in for OpenCV. Its bilinear filter rounds in another way."""
    if interpolation == "nearest":
        return photo.resize(size, Image.Resampling.NEAREST)
    pixels = torch.tensor(np.atleast_3d(photo), dtype=torch.float32).permute(2, 0, 1)[None]
    mode = interpolation.removesuffix("-opencv")
    resized = torch.nn.functional.interpolate(pixels, size[::-1], mode=mode)[0].permute(1, 2, 0)
    return Image.fromarray(resized.squeeze().round().byte().numpy())


# Each CRC is of what `cv2.resize` 4.14 and 5.1, or Pillow, gave for these photos.
@pytest.mark.parametrize(
    ("interpolation", "levels", "crc"),
    [
        ("nearest", 0, 0x0C88D64E),
        ("nearest-opencv", 0, 0xFF600FAD),
        ("bilinear-opencv", 1, 0xFA7EB6A4),
    ],
)
def test_a_filter_that_does_not_antialias_gives_its_librarys_very_pixels(
    tmp_path, interpolation, levels, crc
):
    files, everything = [tmp_path / f"{turn}.png" for turn in range(1, 9)], b""
    for resize, mode, resize_to, target, size, resized, corner in [
        ("squeeze", "RGB", (57, 42), (57, 42), (200, 84), (57, 42), (0, 0)),
        ("squeeze", "L", (97, 71), (97, 71), (30, 21), (97, 71), (0, 0)),
        ("crop", "RGB", (64, 64), (56, 56), (126, 94), (85, 64), (14, 4)),
        ("crop", "RGB", (64, 64), (56, 56), (31, 41), (64, 84), (4, 14)),
        ("pad", "RGB", (56, 56), (56, 56), (125, 83), (56, 37), (0, -9)),
    ]:
        for turn, file in enumerate(files, 1):
            noise(size if turn <= 4 else size[::-1]).save(file, exif=exif(turn))
        recipe = {"resize_to": resize_to[::-1], "interpolation": interpolation}
        spec = {"resize": resize, "recipe": recipe | {"rounding": "even", "pad_colour": COLOUR}}
        rows = read_photos(files, (len(mode), *target[::-1]), spec)
        for file, found in zip(files, rows, strict=True):
            photo = ImageOps.exif_transpose(Image.open(file)).convert(mode)
            expected = Image.new("RGB", target, COLOUR).convert(mode)
            expected.paste(unsmoothed(photo, resized, interpolation), (-corner[0], -corner[1]))
            expected = np.atleast_3d(expected).transpose(2, 0, 1)
            assert np.abs(found - expected.astype(int)).max() <= levels, (size, file.name)
            everything += found.tobytes()
    assert zlib.crc32(everything) == crc


@pytest.mark.parametrize(("fields", "times"), [({}, 1), ({"reduce_to": 512}, 4)])
def test_opencvs_filter_reduces_a_jpeg_only_when_told_and_as_libjpeg_does(tmp_path, fields, times):
    noise((431, 293)).resize((3001, 2050)).save(file := tmp_path / "photo.jpg", exif=exif(6))
    recipe = PAD["recipe"] | {"resize_to": [90, 70], "interpolation": "bilinear-opencv"}
    [found] = read_photos([file], (3, 90, 70), {"recipe": recipe} | fields)
    (photo := Image.open(file)).draft("RGB", (3001 // times, 2050 // times))
    expected = unsmoothed(ImageOps.exif_transpose(photo), (70, 90), "bilinear-opencv")
    assert np.abs(found.transpose(1, 2, 0) - np.array(expected, int)).mean() < 0.5


@pytest.mark.parametrize("resize", ["squeeze", "crop", "pad"])
def test_a_photo_of_any_shape_is_brought_to_size(tmp_path, resize):
    sizes = [(1, 1), (60_000, 1), (1, 60_000), *np.random.default_rng(0).integers(1, 200, (200, 2))]
    files = [tmp_path / f"{number}.png" for number in range(len(sizes))]
    for number, (file, size) in enumerate(zip(files, sizes, strict=True)):
        Image.new("RGB", tuple(size), COLOUR).save(file, exif=exif(1 + number % 8))
    for resize_to, interpolation in product([(30, 47), (47, 47), (33, 52)], ["bicubic", "nearest"]):
        recipe = {"resize_to": resize_to, "interpolation": interpolation}
        spec = {"resize": resize, "recipe": recipe | {"rounding": "even", "pad_colour": COLOUR}}
        rows = np.stack(list(read_photos(files, (3, 30, 47), spec)))
        assert (rows.transpose(0, 2, 3, 1) == COLOUR).all()


@pytest.mark.parametrize(
    ("size", "is_progressive", "reduction"),
    [
        ((3000, 2047), False, 1),
        ((3000, 2048), False, 4),
        ((5712, 4284), False, 4),
        ((3000, 2000), True, 1),
        ((3264, 2000), True, 4),
    ],
)
def test_a_recipe_reduces_only_a_jpeg_with_pixels_to_spare_or_too_many_for_memory(
    tmp_path, size, is_progressive, reduction
):
    photo = noise((size[0] // 7, size[1] // 7)).resize(size, Image.Resampling.NEAREST)
    photo.save(file := tmp_path / "photo.jpg", progressive=is_progressive)

    def read(**fields) -> bytes:
        return next(read_photos([file], SHAPE, PAD | fields)).tobytes()

    reductions = {read(reduce_to=size[1] // times): times for times in (1, 4, 8)}
    assert reductions[read()] == reduction


def test_a_frontend_has_memory_for_large_jpegs_under_a_recipe(nodes, tmp_path):
    nodes.run("deploy", saved_model(tmp_path / "model", timm()))
    nodes.server().ready()
    fleet = nodes.frontend()
    for mode, size, options in [
        ("RGB", (4096, 4096), {}),
        ("RGB", (8160, 6120), {}),
        ("RGB", (3072, 2048), {"progressive": True, "subsampling": 0}),
        ("RGB", (4624, 3472), {"progressive": True}),
        ("L", (4960, 7016), {}),  # An A4 page, scanned at 600 dpi.
    ]:
        photo = saved("JPEG", Image.linear_gradient("L").resize(size).convert(mode), **options)
        status, answer = request(fleet, "/classify", photo)
        assert status == 200, (mode, size, answer)


def test_stored_bundles_keep_their_answers_and_digests(nodes, earlier, tmp_path):  # noqa: F811
    inputs = {
        "one": (1, {}),
        "two": (2, {"resize": "crop"}),
        "three": (3, {"resize": "crop", "reduce_to": 256}),
        "squeezed": (3, {"resize": "squeeze", "reduce_to": 256}),
    }
    digests = {}
    for name, (number, fields) in inputs.items():
        path = mirror(tmp_path / name) / "manifest.json"
        spec = json.loads(path.read_text())["input"] | fields
        rewrite_manifest(path.parent, format=number, model=name, input=spec)
        digests[name] = hashlib.sha256(path.read_bytes()).hexdigest()
        nodes.run("deploy", path.parent, program=earlier)
    # As `train` wrote them, with their parity models.
    for name, stored in [("first", ROOT / "crates/bundle/tests/format-1"), ("second", DEMO_BUNDLE)]:
        rewrite_manifest(folder := shutil.copytree(stored, tmp_path / name), model=name)
        digests[name] = hashlib.sha256((folder / "manifest.json").read_bytes()).hexdigest()
        nodes.run("deploy", folder, program=earlier)
    photos = [saved("JPEG", noise((333, 250)), exif=exif(turn)) for turn in range(1, 9)]
    photos += [saved("JPEG", noise((1101, 1303)), exif=exif(6)), saved("PNG", noise((20, 31)))]

    def answers(program) -> list[bytes]:
        flags = f"--http={ANY_PORT}", f"--grpc={ANY_PORT}", "--policy=plain", "--deadline-ms=20000"
        (server := nodes.start("server", f"--listen={ANY_PORT}", program=program)).ready()
        frontend = nodes.start("frontend", *flags, program=program)
        fleet, found = Fleet(tmp_path, {"frontends": [frontend.ready()]}), []
        with Triton(fleet, "http") as client:
            for name, digest in digests.items():
                answer = request(fleet, f"/v2/models/{name}/classify", photos[0])[1]
                assert answer["digest"] == digest
                for batch in (np.array([photo], object) for photo in photos):
                    found.append(client.infer(batch, model=name).scores.tobytes())
        for node in (frontend, server):
            node.process.terminate()
            node.process.wait()
        return found

    assert answers(earlier) == answers(TAILCUT)


def test_release_0_5_refuses_a_filter_that_it_lacks(nodes, previous, tmp_path):  # noqa: F811
    model = saved_model(tmp_path / "model", {}, (3, 8, 8))
    nodes.run("deploy", model, "--mean=0", "--std=1", "--interpolation=bilinear-opencv")
    [manifest] = nodes.folder.glob("store/bundles/*/manifest.json")
    refusal = nodes.run("deploy", manifest.parent, program=previous, check=False)
    assert refusal.returncode and "has format 5" in refusal.stderr


@pytest.mark.parametrize("resize", ["crop", "squeeze"])
def test_a_progressive_jpeg_gives_the_very_pixels_of_its_baseline_twin(tmp_path, resize):
    noise = np.random.default_rng(0).integers(0, 256, (83, 301, 3), np.uint8)
    kinds = [("L", 0, 0), ("RGB", 0, 5), ("RGB", 1, 0), ("RGB", 2, 0), ("RGB", 2, 3)]
    paths = []
    for mode, subsampling, restarts in kinds:
        options = {"quality": 95, "subsampling": subsampling, "restart_marker_blocks": restarts}
        for is_progressive in (False, True):
            paths.append(tmp_path / f"{len(paths)}.jpg")
            photo = Image.fromarray(noise).convert(mode)
            photo.save(paths[-1], progressive=is_progressive, **options)
    rows = np.stack(list(read_photos(paths, (3, 64, 64), {"resize": resize})))
    assert np.array_equal(rows[::2], rows[1::2])
