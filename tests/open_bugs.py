"""Expected failures that only a test's final check can satisfy, so a broken set-up still fails."""

import ast
import inspect

import pytest


class StillOpen(Exception):
    pass


def open_bug(reason: str):
    return pytest.mark.xfail(strict=True, raises=StillOpen, reason=reason)


def final_check(holds: bool, seen):
    if not holds:
        raise StillOpen(seen)


def is_from_last_statement(test, traceback) -> bool:
    lines, first = inspect.getsourcelines(test)
    last = ast.parse("".join(lines)).body[0].body[-1]
    while isinstance(last, ast.With):
        last = last.body[-1]
    code = inspect.unwrap(test).__code__
    return any(
        it.frame.code.raw is code and it.lineno + 2 >= first + last.lineno for it in traceback
    )


@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_runtest_makereport(item, call):
    """Without `final_check`, the final check is the test's last statement."""
    report = yield
    if (
        hasattr(report, "wasxfail")
        and call.excinfo
        and not call.excinfo.errisinstance(StillOpen)
        and not is_from_last_statement(item.function, call.excinfo.traceback)
    ):
        report.outcome = "failed"
        del report.wasxfail
    return report
