"""Tells the threads and coroutines of an application from a library's background ones."""

import functools
import inspect
import sys
import threading
from pathlib import Path

_STANDARD_LIBRARY = f"{Path(threading.__file__).parent}/"
# These start a thread or coroutine on behalf of their caller.
_SCHEDULER_MODULES = ("asyncio", "gevent", "threading", "wayline._handler_work")


def get_package(function: object) -> str:
    while isinstance(function, functools.partial):
        function = function.func
    return str(getattr(function, "__module__", "")).partition(".")[0]


def is_application_function(function: object, handler_package: str) -> bool:
    return _is_application_package(get_package(function), handler_package)


def is_called_by_application(handler_package: str) -> bool:
    frame = inspect.currentframe()
    while frame and (frame := frame.f_back):
        module = str(frame.f_globals.get("__name__"))
        package = module.partition(".")[0]
        if module == "asyncio.events":  # The frames below a callback only run the event loop.
            break
        if module not in _SCHEDULER_MODULES and package not in _SCHEDULER_MODULES:
            return _is_application_package(package, handler_package)
    return False


def _is_application_package(package: str, handler_package: str) -> bool:
    return package in (handler_package, "__main__") or not _is_library(package)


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
