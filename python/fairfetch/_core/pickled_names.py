"""Finds the modules that stored pickles name, such as fairfetch._state for _tables.state.

Up to release 0.5 all private modules lay in one folder, and a saved model names their classes.
"""

import importlib
import sys
from importlib.machinery import ModuleSpec
from types import ModuleType
from typing import Any, Optional

_FOLDERS = {
    "_core": "abi imports layout membership npy progress reading values weak",
    "_files": "byte_ranges duckdb failed_blocks new_file new_version shared_jobs stream_ends",
    "_graphs": "csr graph_build stored_graph summaries",
    "_interop": "exit_wait guarded tensors",
    "_lookahead": "hint_pauses staging tensor_copies",
    "_pyg": "pyg_features pyg_graphs",
    "_tables": "appends protected_rows ragged_rows row_steps state step_abi storing "
    "table_header",
    "_torch": "bag_inputs joint_steps learning optimizer_state optimizer_steps optimizers "
    "passes piles pooling ranks state_tensors steps switch_gradients switches "
    "trainers",
}
_MOVED = {
    f"fairfetch._{name}": f"fairfetch.{folder}.{name}"
    for folder, names in _FOLDERS.items()
    for name in names.split()
}


class Finder:
    def find_spec(self, fullname: str, path: Any, target: Any = None) -> Optional[ModuleSpec]:
        return ModuleSpec(fullname, self) if fullname in _MOVED else None  # type: ignore[arg-type]

    def create_module(self, spec: ModuleSpec) -> None:
        return None

    def exec_module(self, module: ModuleType) -> None:
        sys.modules[module.__name__] = importlib.import_module(_MOVED[module.__name__])
