#include <deque>
#include <vector>

#include "table.h"

namespace {

// The parts of a write to any number of tables.
struct Updates {
  // Takes a (table, ids, rows, element). Gives False if it can't be taken as it is.
  PyObject* add(PyObject* update) {
    PyObject* self = nullptr;
    PyObject* given = nullptr;
    PyObject* rows = nullptr;
    int element = 0;
    if (PyArg_ParseTuple(update, "OOOi", &self, &given, &rows, &element) == 0) return nullptr;
    if (!is_table(self)) return PyBool_FromLong(0);
    return with_table(self, [&](const Rows& table, PyObject* handle) {
      RowIds& ids = all_ids.emplace_back(table);
      void* data =
          handle != Py_None && ids.read(given) ? data_of(rows, table, ids.shape()) : nullptr;
      if (data == nullptr) return PyErr_Occurred() != nullptr ? nullptr : PyBool_FromLong(0);
      parts.push_back(ids.part(data));
      if (element != 0) elements.push_back(static_cast<ff_element>(element));
      last_table = &table;
      return PyList_Append(handles, handle) == 0 ? PyBool_FromLong(1) : nullptr;
    });
  }

  [[nodiscard]] ff_status write() const {
    return elements.size() == parts.size()
               ? ff_add_rows(parts.data(), parts.size(), elements.data())
               : ff_write_rows(parts.data(), parts.size());
  }

  PyObject* handles = nullptr;  // A list, which keeps the regions open.
  const Rows* last_table = nullptr;
  std::deque<RowIds> all_ids;
  std::vector<ff_rows> parts;
  std::vector<ff_element> elements;
};

}  // namespace

namespace table_methods {

// _update(*updates) adds each (table, ids, rows, element), or replaces them all if their elements
// are 0. Gives False, and does nothing, unless it can take all the ids and rows as they are.
PyObject* update(PyObject* /*nothing*/, PyObject* arguments) {
  return with_reference(PyList_New(0), [&](PyObject* handles) -> PyObject* {
    Updates updates{handles};
    for (Py_ssize_t at = 0; at < PyTuple_Size(arguments); ++at) {
      PyObject* is_taken = updates.add(PyTuple_GetItem(arguments, at));
      if (is_taken != Py_True) return is_taken;
      Py_DecRef(is_taken);
    }
    if (!std::ranges::all_of(updates.all_ids, &RowIds::are_within_now)) return nullptr;
    const bool succeeded =
        updates.last_table == nullptr ||
        succeeds_without_gil(*updates.last_table, [&] { return updates.write(); });
    return succeeded ? PyBool_FromLong(1) : nullptr;
  });
}

}  // namespace table_methods
