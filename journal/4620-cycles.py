"""Prints the cycles of imports between the modules of each crate. Run it from the project's root.

A name is followed through re-exports to the file that defines it. Tests and comments are left out.
A module and its own parent or child may use each other, unless `--all` is given.
"""

import re
import sys
from collections import defaultdict
from pathlib import Path

import networkx

DEFINITION = (
    r"^(?:pub(?:\([a-z: ]+\))? )?(?:async |unsafe |const )*"
    r"(?:struct|enum|trait|type|fn|const|static|union) (\w+)"
)


def expand(tree: str) -> list[str]:
    """`a::{b, c::{d, e}}` gives a::b, a::c::d and a::c::e."""
    tree = tree.strip()
    if "{" not in tree:
        return [tree] if tree else []
    prefix, inner = tree[:-1].split("{", 1)
    parts, depth, start = [], 0, 0
    for at, letter in enumerate(inner + ","):
        depth += (letter == "{") - (letter == "}")
        if letter == "," and depth == 0:
            parts.append(inner[start:at])
            start = at + 1
    return [prefix + it for part in parts for it in expand(part)]


def cycles(source: Path) -> list:
    texts = {}
    for file in source.rglob("*.rs"):
        module = tuple(
            it
            for it in file.relative_to(source).with_suffix("").parts
            if it not in ("mod", "lib", "main")
        )
        if not any(it == "tests" or it.endswith("_tests") or it == "testing" for it in module):
            text = re.split(r"#\[cfg\(test\)\]\s*(?:pub\S* )?mod \w+ \{", file.read_text())[0]
            texts[module] = re.sub(r"//.*", "", text)
    names, paths = defaultdict(dict), defaultdict(list)
    for module, text in texts.items():
        for tree in re.findall(r"\buse ([\w:{][^;]*);", text):
            for item in expand(tree):
                path, _, alias = item.partition(" as ")
                path = [it for at, it in enumerate(path.split("::")) if at == 0 or it != "self"]
                names[module][alias or path[-1]] = path
                paths[module].append(path)
        body = re.sub(r"\buse [\w:{][^;]*;", "", text)
        paths[module] += [
            it.split("::") for it in re.findall(r"(?<![\w:])[a-z_]\w*(?:::\w+)+", body)
        ]

    def home(module: tuple, path: list[str], depth: int = 0) -> tuple | None:
        at = module
        for index, name in enumerate(path):
            if name == "crate":
                at = ()
            elif name == "super":
                at = at[:-1]
            elif (*at, name) in texts:
                at = (*at, name)
            elif name in names[at] and depth < 9 and names[at][name][0] != name:
                return home(at, names[at][name] + path[index + 1 :], depth + 1)
            elif name != "self":
                return (
                    at
                    if index and name in re.findall(DEFINITION, texts.get(at, ""), re.M)
                    else None
                )
        return at

    graph = networkx.DiGraph()
    for module in texts:
        for path in paths[module]:
            other = home(module, path)
            if other is None or other == module:
                continue
            is_family = module[: len(other)] == other or other[: len(module)] == module
            if "--all" in sys.argv or not is_family:
                graph.add_edge(module, other)
                graph[module][other].setdefault("names", set()).add(path[-1])
    return [
        graph.subgraph(it) for it in networkx.strongly_connected_components(graph) if len(it) > 1
    ]


found = [
    (source, it)
    for source in sorted([*Path().glob("crates/*/src"), *Path().glob("lab/*/src")])
    for it in cycles(source)
]
for source, cycle in found:
    print(f"{source}: {len(cycle)} files")
    for user, used, names in sorted(cycle.edges(data="names")):
        print(f"    {'/'.join(user)} -> {'/'.join(used)}: {', '.join(sorted(names))}")
print(len(found), "cycles of", sum(len(it) for _, it in found), "files")
