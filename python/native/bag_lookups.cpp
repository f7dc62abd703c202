// An embedding lookup in many tables as one call without the GIL, with one round trip.
// This is the module _bags, which shares its file with _rows. _torch/pooling.py calls it.
#include <fairfetch/bags.h>

#include <bit>
#include <stdexcept>
#include <string>

#include "bags.h"
#include "base/thread_spare.h"
#include "table.h"

namespace {

constexpr std::size_t kLineBytes = 64;
// A thread keeps its buffers for its next lookup, since fresh pages cost more than the lookup does,
// but not after one that needed more than this.
constexpr std::size_t kMostKeptBytes = std::size_t{128} << 20;
constexpr std::size_t kBytesPerId = 40;  // At most, in Bags and IdCells.
// A shorter lookup waits for a round trip and not for its bytes, so its sums may as well keep the
// order of their ids.
constexpr std::size_t kLeastUnorderedIds = 1024;
constexpr const char* kBagsCapsule = "fairfetch.Bags";

struct alignas(kLineBytes) Line {
  std::array<std::byte, kLineBytes> bytes;
};

// One table's part of a call.
struct Part {
  BagsGiven given;
  const Rows* table = nullptr;  // Null for a local array.
  PyObject* job = nullptr;      // The same for the tables of one job.
  bool learns = false;
  Matrix rows;
  Matrix out;
  std::unique_ptr<Bags> bags;

  [[nodiscard]] bool is_still_within() const {
    const auto end = [&] {
      return bags->distinct().empty() ? 0 : std::ranges::max(bags->distinct()) + 1;
    };
    return table == nullptr || still_has(*table, static_cast<long long>(given.table_rows), end);
  }
};

struct Workspace {
  std::vector<Part> parts;  // Those beyond the call's own only keep their buffers.
  IdCells cells;
  Buffer<Line> rows;
  std::vector<Part*> of_job;
  std::vector<ff_rows> reads;  // These three have one for each of those.
  std::vector<std::uint8_t> will_change;
  std::vector<ff_pooling> poolings;
  std::size_t needed_bytes = 0;
};

using SpareWorkspace = ff::ThreadSpare<Workspace>;

void require(bool holds, const char* otherwise) {
  if (!holds) throw std::invalid_argument(otherwise);
}

std::size_t size_of(const Numpy::Array& array) {
  return std::reduce(array.shape, array.shape + array.axes, Py_ssize_t{1}, std::multiplies());
}

// False unless it is a contiguous array of int32 or int64.
bool read_integers(const Numpy::Array* array, Integers& integers) {
  if (array == nullptr || !array->is_contiguous() || array->dtype->byte_order == '>') return false;
  const char letter = array->dtype->letter;
  integers = {array->data, size_of(*array), letter != 'i'};
  return letter == 'i' || letter == 'l' || letter == 'q';
}

Matrix matrix_of(const Numpy::Array* array, std::size_t width, std::size_t row_bytes) {
  if (array == nullptr) throw std::invalid_argument("rows must be in an ndarray");
  require(array->axes == 2 && std::cmp_equal(array->shape[1], width) &&
              (width < 2 || array->shape[0] == 0 || array->strides[1] * width == row_bytes),
          "an array's rows don't have the width that they should, each in one piece");
  return {static_cast<std::byte*>(array->data), array->strides[0]};
}

// Gives null, with an exception set, if `work` throws.
template <typename Work>
PyObject* with_errors(const Work& work) {
  try {
    return work();
  } catch (const std::bad_alloc&) {
    return PyErr_NoMemory();
  } catch (const std::out_of_range& error) {
    PyErr_SetString(PyExc_IndexError, error.what());
  } catch (const std::invalid_argument& error) {
    PyErr_SetString(PyExc_ValueError, error.what());
  } catch (const std::exception& error) {
    PyErr_SetString(PyExc_RuntimeError, error.what());
  }
  return nullptr;
}

// Takes the new reference.
bool append(PyObject* list, PyObject* item) {
  const bool is_appended = item != nullptr && PyList_Append(list, item) == 0;
  Py_DecRef(item);
  return is_appended;
}

class Lookup {
 public:
  Lookup() : space_(SpareWorkspace::take()) {}
  Lookup(const Lookup&) = delete;
  Lookup& operator=(const Lookup&) = delete;
  ~Lookup() {
    if (space_->needed_bytes <= kMostKeptBytes) SpareWorkspace::keep(std::move(space_));
  }

  // See _torch/pooling.py for the arguments. Gives `use()`, or None unless it can take each table
  // and each input as it is.
  template <typename Use>
  PyObject* with_parts(PyObject* arguments, const Use& use);

  PyObject* pool();
  PyObject* hint() {
    const auto hint_rows = [&] { return ff_hint_rows(space_->reads.data(), space_->reads.size()); };
    return run([&] { return ask(hint_rows); }) ? PyList_New(0) : nullptr;
  }

 private:
  PyObject* read_source(PyObject* source, Part& part, PyObject* handles);
  bool read_input(PyObject* input, BagsGiven& given) const;
  bool make_outputs(PyObject* results);
  bool keep_bags(PyObject* results);
  // Fills the bags and then does `rest`, both without the GIL. False if an exception is set.
  bool run(const std::function<ff_status()>& rest);
  void fill_bags();
  void make_room_for_rows();
  ff_status ask(const std::function<ff_status()>& call);
  [[nodiscard]] bool may_reorder() const;
  ff_status pool_in_library();
  ff_status read_and_pool();

  std::unique_ptr<Workspace> space_;
  std::span<Part> parts_;
  Numpy numpy_;
  PyObject* check_ = nullptr;
  PyObject* sources_ = nullptr;
  int keeps_bags_ = 0;
  int joins_ = 0;
  int keeps_order_ = 0;
};

template <typename Use>
PyObject* Lookup::with_parts(PyObject* arguments, const Use& use) {
  PyObject* api = nullptr;
  PyObject* inputs = nullptr;
  unsigned char pooling = 0;
  long long padding = 0;
  if (PyArg_ParseTuple(arguments, "OOO!O!bL|ppp", &api, &check_, &PyTuple_Type, &sources_,
                       &PyList_Type, &inputs, &pooling, &padding, &keeps_bags_, &joins_,
                       &keeps_order_) == 0 ||
      !numpy_.load(api)) {
    return nullptr;
  }
  const std::size_t count = PyTuple_Size(sources_);
  if (!std::cmp_equal(PyList_Size(inputs), count)) return none();
  space_->parts.resize(std::max(count, space_->parts.size()));
  parts_ = std::span(space_->parts).first(count);
  return with_reference(PyList_New(0), [&](PyObject* handles) {
    return with_errors([&]() -> PyObject* {
      for (Py_ssize_t at = 0; Part & part : parts_) {
        part.given = {.padding = padding, .pooling = static_cast<Pooling>(pooling)};
        PyObject* const is_open = read_source(PyTuple_GetItem(sources_, at), part, handles);
        if (is_open == nullptr) return nullptr;
        if (is_open == Py_False || !read_input(PyList_GetItem(inputs, at++), part.given)) {
          return none();
        }
      }
      return use();
    });
  });
}

// Gives a borrowed True, or False if the table is closed. `handles` keeps it open.
PyObject* Lookup::read_source(PyObject* source, Part& part, PyObject* handles) {
  const auto number = [&](int at) { return PyLong_AsSize_t(PyTuple_GetItem(source, at)); };
  PyObject* const table = PyTuple_GetItem(source, 0);
  part.job = PyTuple_GetItem(source, 1);
  part.given.element = static_cast<ff_element>(number(2));
  part.given.width = number(3);
  part.given.row_bytes = number(4);
  part.learns = keeps_bags_ != 0 && PyTuple_GetItem(source, 6) == Py_True;
  if (const Numpy::Array* array = numpy_.as_array(table)) {
    part.table = nullptr;
    part.rows = matrix_of(array, part.given.width, part.given.row_bytes);
    part.given.table_rows = array->shape[0];
    return Py_True;
  }
  require(is_table(table), "a table must be a Table or an ndarray");
  return with_table(table, [&](const Rows& rows, PyObject* handle) -> PyObject* {
    part.table = &rows;
    part.given.table_rows = rows.rows;
    if (handle == Py_None) return Py_False;
    return PyList_Append(handles, handle) == 0 ? Py_True : nullptr;
  });
}

// An input is an array of ids, or (ids, offsets, weights, whether the last offset is an end).
bool Lookup::read_input(PyObject* input, BagsGiven& given) const {
  const bool is_tuple = PyTuple_CheckExact(input);
  const auto item = [&](int at) { return is_tuple ? PyTuple_GetItem(input, at) : Py_None; };
  const Numpy::Array* const ids = numpy_.as_array(is_tuple ? item(0) : input);
  if (!read_integers(ids, given.ids)) return false;
  if (given.pooling == Pooling::kNone) {
    given.bags = given.ids.count;
  } else if (item(1) == Py_None) {
    if (ids->axes != 2) return false;
    given.bags = ids->shape[0];
  } else {
    const Numpy::Array* const offsets = numpy_.as_array(item(1));
    const std::size_t ends = item(3) == Py_True ? 1 : 0;
    if (ids->axes != 1 || !read_integers(offsets, given.offsets) || offsets->axes != 1 ||
        given.offsets.count < ends) {
      return false;
    }
    given.bags = given.offsets.count - ends;
  }
  if (item(2) == Py_None) return true;
  const Numpy::Array* const weights = numpy_.as_array(item(2));
  if (weights == nullptr) return false;
  given.weights = static_cast<const double*>(weights->data);
  return weights->is_contiguous() && weights->dtype->letter == 'd' &&
         std::ranges::equal(Shape(weights->shape, weights->axes), Shape(ids->shape, ids->axes));
}

bool Lookup::make_outputs(PyObject* results) {
  Py_ssize_t joined_width = 0;
  for (const Part& part : parts_) {
    joined_width += static_cast<Py_ssize_t>(part.given.width);
    if (joins_ != 0 && part.given.bags != parts_[0].given.bags) {
      throw std::runtime_error("to be concatenated, the tables must be given as many bags each");
    }
  }
  Matrix next;
  for (Py_ssize_t at = 0; Part & part : parts_) {
    if (joins_ == 0 || at == 0) {
      const std::array shape{
          static_cast<Py_ssize_t>(part.given.bags),
          joins_ != 0 ? joined_width : static_cast<Py_ssize_t>(part.given.width)};
      PyObject* const out = numpy_.empty(shape, PyTuple_GetItem(PyTuple_GetItem(sources_, at), 5));
      if (!append(results, out)) return false;
      next = {static_cast<std::byte*>(numpy_.as_array(out)->data),
              numpy_.as_array(out)->strides[0]};
    }
    part.out = next;
    next.data += part.given.width * (part.given.element == FF_FLOAT64 ? 8 : 4);
    ++at;
  }
  return true;
}

void Lookup::fill_bags() {
  space_->needed_bytes = 0;
  for (Part& part : parts_) {
    space_->needed_bytes += kBytesPerId * part.given.ids.count;
    if (!part.bags) part.bags = std::make_unique<Bags>();
    // Local rows are pooled where they are, and repeats cost nothing there.
    if (part.table == nullptr) continue;
    part.bags->number(part.given, space_->cells);
  }
}

void Lookup::make_room_for_rows() {
  const auto lines_of = [](const Part& part) {
    const std::size_t rows = part.table == nullptr ? 0 : part.bags->distinct().size();
    return (rows * part.given.row_bytes + kLineBytes - 1) / kLineBytes;
  };
  std::size_t lines = 0;
  for (const Part& part : parts_) lines += lines_of(part);
  space_->needed_bytes += lines * kLineBytes;
  Line* next = space_->rows.make_room(lines);
  for (Part& part : parts_) {
    if (part.table == nullptr) continue;
    part.rows = {reinterpret_cast<std::byte*>(std::exchange(next, next + lines_of(part))),
                 part.table->row_bytes};
  }
}

// One call for each job, at its first table.
ff_status Lookup::ask(const std::function<ff_status()>& call) {
  std::vector<ff_rows>& reads = space_->reads;
  for (const Part& first : parts_) {
    PyObject* const job = first.job;
    if (first.table == nullptr || job == nullptr) continue;
    reads.clear();
    space_->of_job.clear();
    space_->will_change.clear();
    for (Part& part : parts_) {
      if (part.job != job) continue;
      part.job = nullptr;
      space_->of_job.push_back(&part);
      space_->will_change.push_back(part.learns ? 1 : 0);
      reads.push_back({.region = part.table->address,
                       .first_byte = static_cast<std::uint64_t>(part.table->offset),
                       .row_bytes = part.given.row_bytes,
                       .ids = part.bags->distinct().data(),
                       .count = part.bags->distinct().size(),
                       .data = part.rows.data});
    }
    if (const ff_status status = call(); status != FF_OK) return status;
  }
  return FF_OK;
}

bool Lookup::may_reorder() const {
  std::size_t ids = 0;
  for (const Part& part : parts_) {
    if (part.table == nullptr) continue;
    if (!part.bags->are_plain_sums()) return false;
    ids += part.given.ids.count;
  }
  return keeps_order_ == 0 && ids >= kLeastUnorderedIds;
}

ff_status Lookup::pool_in_library() {
  std::vector<ff_pooling>& poolings = space_->poolings;
  poolings.clear();
  for (const Part* part : space_->of_job) {
    const ff::BagLists lists = part->bags->lists();
    poolings.push_back({space_->reads[poolings.size()],
                        {lists.places, lists.starts, lists.bags, part->out.data,
                         static_cast<std::size_t>(part->out.stride_bytes)},
                        part->given.element,
                        part->learns ? 1 : 0});
  }
  const ff_status status = ff_pool_rows(poolings.data(), poolings.size());
  for (const Part* part : space_->of_job) part->bags->divide(part->out);
  return status;
}

bool Lookup::run(const std::function<ff_status()>& rest) {
  ff_status status = FF_OK;
  std::exception_ptr failure;
  PyThreadState* const thread = PyEval_SaveThread();
  try {
    fill_bags();
    status = rest();
  } catch (const std::exception&) {
    failure = std::current_exception();
  }
  PyEval_RestoreThread(thread);
  if (failure) std::rethrow_exception(failure);
  if (status != FF_OK) Py_DecRef(PyObject_CallFunction(check_, "i", status));
  return status == FF_OK;
}

bool Lookup::keep_bags(PyObject* results) {
  const auto destroy = [](PyObject* capsule) {
    delete static_cast<Bags*>(PyCapsule_GetPointer(capsule, kBagsCapsule));
  };
  for (Part& part : parts_) {
    const std::span<const std::uint64_t> distinct = part.bags->distinct();
    PyObject* const ids = numpy_.empty_integers(std::ssize(distinct));
    if (!append(results, ids)) return false;
    std::ranges::copy(distinct, static_cast<std::uint64_t*>(numpy_.as_array(ids)->data));
    PyObject* const capsule = PyCapsule_New(part.bags.get(), kBagsCapsule, destroy);
    if (capsule != nullptr) std::ignore = part.bags.release();
    if (!append(results, capsule)) return false;
  }
  return true;
}

ff_status Lookup::read_and_pool() {
  const auto read_rows = [&] {
    return ff_read_rows_to_change(space_->reads.data(), space_->reads.size(),
                                  space_->will_change.data());
  };
  const bool reorders = may_reorder();
  if (!reorders) make_room_for_rows();
  const ff_status status = reorders ? ask([&] { return pool_in_library(); }) : ask(read_rows);
  if (status != FF_OK) return status;
  for (const Part& part : parts_) {
    const bool is_local = part.table == nullptr;
    if (is_local) part.bags->copy(part.given);
    if (is_local || !reorders) part.bags->pool(part.rows, part.out);
    if (is_local && keeps_bags_ != 0) part.bags->number(part.given, space_->cells);
  }
  return FF_OK;
}

PyObject* Lookup::pool() {
  return with_reference(PyList_New(0), [&](PyObject* results) {
    return with_errors([&]() -> PyObject* {
      if (!make_outputs(results) || !run(std::bind_front(&Lookup::read_and_pool, this)))
        return nullptr;
      if (!std::ranges::all_of(parts_, &Part::is_still_within)) return nullptr;
      if (keeps_bags_ != 0 && !keep_bags(results)) return nullptr;
      Py_IncRef(results);
      return results;
    });
  });
}

template <PyObject* (Lookup::*kUse)()>
PyObject* look_up(PyObject* /*module*/, PyObject* arguments) {
  return with_errors([&] {
    Lookup lookup;
    return lookup.with_parts(arguments, [&] { return (lookup.*kUse)(); });
  });
}

PyObject* sum_gradients(PyObject* /*module*/, PyObject* arguments) {
  PyObject* api = nullptr;
  PyObject* capsule = nullptr;
  PyObject* of_bags = nullptr;
  PyObject* of_rows = nullptr;
  Numpy numpy;
  if (PyArg_ParseTuple(arguments, "OOOO", &api, &capsule, &of_bags, &of_rows) == 0 ||
      !numpy.load(api)) {
    return nullptr;
  }
  const auto* const bags = static_cast<const Bags*>(PyCapsule_GetPointer(capsule, kBagsCapsule));
  if (bags == nullptr) return nullptr;
  return with_errors([&] {
    const auto checked = [&](PyObject* given, std::size_t rows) {
      const Numpy::Array* const array = numpy.as_array(given);
      const bool is_wide = bags->has_wide_sums();
      const Matrix matrix = matrix_of(array, bags->width(), bags->width() * (is_wide ? 8 : 4));
      require(
          std::cmp_equal(array->shape[0], rows) && array->dtype->letter == (is_wide ? 'd' : 'f'),
          "the gradient doesn't fit the lookup");
      return matrix;
    };
    const Matrix from = checked(of_bags, bags->count());
    const Matrix to = checked(of_rows, bags->distinct().size());
    PyThreadState* const thread = PyEval_SaveThread();
    bags->sum_gradients(from, to);
    PyEval_RestoreThread(thread);
    return none();
  });
}

// The addresses of its places and its starts, or None unless ff_bags can describe it.
PyObject* lists_of(PyObject* /*module*/, PyObject* capsule) {
  const auto* const bags = static_cast<const Bags*>(PyCapsule_GetPointer(capsule, kBagsCapsule));
  if (bags == nullptr) return nullptr;
  if (!bags->are_plain_sums()) return none();
  const ff::BagLists lists = bags->lists();
  return Py_BuildValue("KKO", std::bit_cast<unsigned long long>(lists.places),
                       std::bit_cast<unsigned long long>(lists.starts),
                       lists.is_mean ? Py_True : Py_False);
}

std::array<PyMethodDef, 5> functions{{
    {"lists", lists_of, METH_O},
    {"pool", look_up<&Lookup::pool>, METH_VARARGS},
    {"hint", look_up<&Lookup::hint>, METH_VARARGS},
    {"sum_gradients", sum_gradients, METH_VARARGS},
}};
PyModuleDef definition{PyModuleDef_HEAD_INIT, "_bags", nullptr, 0, functions.data()};

}  // namespace

PyMODINIT_FUNC PyInit__bags() { return PyModuleDef_Init(&definition); }
