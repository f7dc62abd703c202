#include <vector>

#include "table.h"

namespace table_methods {

// _update(ids, rows, element) adds, or replaces if the element is 0. Gives False, and does nothing,
// unless it can take the ids and the rows as they are.
PyObject* update(PyObject* self, PyObject* arguments) {
  PyObject* given = nullptr;
  PyObject* rows = nullptr;
  int element = 0;
  if (PyArg_ParseTuple(arguments, "OOi", &given, &rows, &element) == 0) return nullptr;
  return with_table(self, [&](const Rows& table, PyObject* handle) {
    RowIds ids(table);
    const bool has_ids = handle != Py_None && ids.read(given);
    const void* data = has_ids ? data_of(rows, table, ids.shape()) : nullptr;
    if (data == nullptr) return PyErr_Occurred() != nullptr ? nullptr : PyBool_FromLong(0);
    std::vector all(ids.all().begin(), ids.all().end());
    for (std::uint64_t& each : all) each = table.offset + each * table.row_bytes;
    const bool succeeded = succeeds_without_gil(table, [&] {
      return element == 0 ? ff_scatter(table.address, all.data(), all.size(), table.row_bytes, data)
                          : ff_scatter_add(table.address, all.data(), all.size(), table.row_bytes,
                                           data, static_cast<ff_element>(element));
    });
    return succeeded ? PyBool_FromLong(1) : nullptr;
  });
}

}  // namespace table_methods
