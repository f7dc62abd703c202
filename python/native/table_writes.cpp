#include <charconv>
#include <deque>
#include <string_view>
#include <vector>

#include "table.h"

namespace {

// The product of the shape in a header of table_header.py, or 0.
std::uint64_t values_in(std::string_view header) {
  const auto* brace = static_cast<const char*>(memrchr(header.data(), '}', header.size()));
  header = header.substr(0, brace != nullptr ? brace - header.data() : 0);
  const std::size_t shape = header.rfind('(');
  std::uint64_t values = shape != std::string_view::npos ? 1 : 0;
  for (std::size_t at = shape; (at = header.find_first_of("0123456789", at)) < header.size();) {
    std::uint64_t axis = 0;
    at = std::from_chars(&header[at], brace, axis).ptr - header.data();
    values *= axis;
  }
  return values;
}

// Every write begins with it, since nothing but the header tells that a restore has shortened the
// table, which takes appends that it undoes. False, with an exception set, unless it has the rows
// below `end`. It calls no Python if it does, since a finalizer may write after the package's
// modules have been emptied.
bool has_rows_now(const Rows& table, std::uint64_t end) {
  if (!table.may_grow || end == 0 || table.offset != FF_BLOCK_SIZE) return true;
  std::array<char, FF_BLOCK_SIZE / 2> header;  // The range that Appends reads, and so has cached.
  bool is_lost = false;
  const auto read_header = [&] {
    const std::uint64_t start = 0;
    const ff_status status = ff_gather(table.address, &start, 1, header.size(), header.data());
    is_lost = status == FF_DATA_LOST || status == FF_CORRUPT;
    return is_lost ? FF_OK : status;
  };
  if (!succeeds_without_gil(table, read_header)) return false;
  if (is_lost) return true;  // The restore that brings it back has yet to begin writing.
  const auto axes = std::span(table.row_shape).first(table.row_axes);
  const std::uint64_t needed = std::reduce(axes.begin(), axes.end(), end, std::multiplies());
  return values_in({header.data(), header.size()}) >= needed || require_rows(table, end);
}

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
    const auto is_within = [](const RowIds& ids) { return has_rows_now(ids.table(), ids.end()); };
    if (!std::ranges::all_of(updates.all_ids, is_within)) return nullptr;
    const bool succeeded =
        updates.last_table == nullptr ||
        succeeds_without_gil(*updates.last_table, [&] { return updates.write(); });
    return succeeded ? PyBool_FromLong(1) : nullptr;
  });
}

// _require_rows_to_write(end) is for the writes that don't go through `update`.
PyObject* require_rows_to_write(PyObject* self, PyObject* given) {
  const unsigned long long end = PyLong_AsUnsignedLongLong(given);
  if (PyErr_Occurred() != nullptr) return nullptr;
  return with_table(self, [&](const Rows& table, PyObject* handle) {
    return handle == Py_None || has_rows_now(table, end) ? none() : nullptr;
  });
}

}  // namespace table_methods
