"""Tells the threads and coroutines of an application from a library's background ones."""

import contextlib
import functools
import importlib.metadata
import inspect
import re
import sys
import threading
from pathlib import Path

_STANDARD_LIBRARY = f"{Path(threading.__file__).parent}/"
# These start a thread or coroutine on behalf of their caller.
_SCHEDULER_MODULES = ("asyncio", "gevent", "threading", "wayline._handler_work")


def get_package(function: object) -> str:
    while isinstance(function, functools.partial):
        function = function.func
    module = str(getattr(function, "__module__", ""))
    if module == "__main__":  # Under `python -m`, it is part of a package.
        module = getattr(sys.modules.get(module), "__package__", None) or module
    return module.partition(".")[0]


def is_application_function(function: object, handler_package: str) -> bool:
    return _is_application_package(get_package(function), handler_package)


def is_called_by_application(handler_package: str, *, default: bool = False) -> bool:
    """Returns `default` if the stack has only the frames of schedulers."""
    frame = inspect.currentframe()
    while frame and (frame := frame.f_back):
        module = str(frame.f_globals.get("__name__"))
        package = module.partition(".")[0]
        if module == "asyncio.events":  # The frames below a callback only run the event loop.
            break
        if module not in _SCHEDULER_MODULES and package not in _SCHEDULER_MODULES:
            return _is_application_package(package, handler_package)
    return default


def _is_application_package(package: str, handler_package: str) -> bool:
    return (
        package in (handler_package, "__main__")
        or not _is_library(package)
        or (_is_library(handler_package) and package in _list_sibling_packages(handler_package))
    )


@functools.lru_cache(maxsize=1024)
def _list_sibling_packages(package: str) -> set[str]:
    """Returns the top-level names of the installed distributions that have files in `package`."""
    names: set[str] = set()
    with contextlib.suppress(Exception):  # Another distribution's metadata can be damaged.
        for distribution in importlib.metadata.distributions():
            lines = (distribution.read_text("RECORD") or "").splitlines()
            top_names = {re.split("[/.,]", line, maxsplit=1)[0] for line in lines}
            if package in top_names:
                names |= top_names
    return names - {"wayline"}


@functools.lru_cache(maxsize=1024)
def _is_library(package: str) -> bool:
    module = sys.modules.get(package)
    # A namespace package has no file, and a built-in module has neither attribute.
    path = getattr(module, "__file__", None) or next(iter(getattr(module, "__path__", ())), None)
    return (
        package == "wayline"
        or path is None
        or path.startswith(_STANDARD_LIBRARY)
        or not {"site-packages", "dist-packages"}.isdisjoint(Path(path).parts)
    )
