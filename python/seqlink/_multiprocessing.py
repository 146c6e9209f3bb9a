"""An exit handler for forked workers of multiprocessing, which end by os._exit and run no destructor."""

# Import only modules that are already loaded: see load_submodule in support.h.
import multiprocessing.util
import sys
from collections.abc import Callable
from typing import Any

FORKING_MODULES = {"multiprocessing.popen_fork", "multiprocessing.forkserver"}


def register_exit_handler(handle_exit: Callable[[], None]) -> None:
    """Calls `handle_exit` just before a forked worker's os._exit. A second registration has no effect."""
    # A fork server's worker has `_inheriting`, and no parent_process yet, while it imports the main module.
    is_importing = hasattr(multiprocessing.current_process(), "_inheriting")
    if multiprocessing.parent_process() is None and not is_importing:
        return
    # This is a worker's last call. util.Finalize runs earlier, while the worker's threads may still send.
    util: Any = multiprocessing.util
    flush_streams = util._flush_std_streams
    if flush_streams.__module__ == __name__:
        return

    def flush_and_handle_exit() -> None:
        flush_streams()
        callers = [sys._getframe(1)]
        while caller := callers[-1].f_back:
            callers.append(caller)
        is_forked = any(frame.f_globals.get("__name__") in FORKING_MODULES for frame in callers)
        if is_forked and callers[0].f_code.co_name == "_bootstrap":
            handle_exit()

    util._flush_std_streams = flush_and_handle_exit
