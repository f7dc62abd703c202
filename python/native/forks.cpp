// A fork returns to the parent once the child has inherited its jobs. If the parent closed a region
// first, nothing would hold that version for the child. So its closes take effect only then, even
// those of other threads, and even if the child is so slow that the fork returns without it.
//
// A hook that was written in Python would run the handlers of signals that came meanwhile, and
// Python drops what a hook raises, such as KeyboardInterrupt.
#include "forks.h"

#include <fcntl.h>
#include <poll.h>
#include <unistd.h>

#include <array>
#include <chrono>
#include <optional>
#include <tuple>
#include <utility>

#include "owner.h"

namespace {

using Clock = std::chrono::steady_clock;

// For a child that a debugger stops, or another package's hook holds up.
constexpr std::chrono::seconds kPatience{5};

thread_local std::optional<std::array<int, 2>> fork_pipe;

PyObject* none() { return Py_BuildValue(""); }

PyObject* prepare_fork(PyObject* /*module*/, PyObject* jobs) {
  if (PyObject_IsTrue(jobs) != 1) return none();
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) return PyErr_SetFromErrno(PyExc_OSError);
  fork_pipe = ends;
  begin_keeping_handles();
  return none();
}

// False if the deadline comes first. A child that ends has answered too.
bool take_answer(int reader, std::optional<Clock::time_point> deadline) {
  const auto ms_left = [&] {
    if (!deadline) return -1;
    const auto left = std::chrono::ceil<std::chrono::milliseconds>(*deadline - Clock::now());
    return std::max(static_cast<int>(left.count()), 0);
  };
  pollfd answer{reader, POLLIN, 0};
  PyThreadState* thread = PyEval_SaveThread();
  const bool is_late = TEMP_FAILURE_RETRY(poll(&answer, 1, ms_left())) == 0;
  PyEval_RestoreThread(thread);
  if (is_late) return false;
  close(reader);
  end_keeping_handles();
  return true;
}

PyObject* await_late_child(PyObject* reader, PyObject* /*nothing*/) {
  take_answer(static_cast<int>(PyLong_AsLong(reader)), std::nullopt);
  return none();
}

PyMethodDef late_child_method{"await_late_child", await_late_child, METH_NOARGS, nullptr};

// If no thread can start, the handles are kept for good.
PyObject* await_in_a_thread(int reader) {
  PyObject* number = PyLong_FromLong(reader);
  PyObject* wait = number != nullptr ? PyCFunction_New(&late_child_method, number) : nullptr;
  PyObject* threads = wait != nullptr ? PyImport_ImportModule("_thread") : nullptr;
  PyObject* started =
      threads != nullptr ? PyObject_CallMethod(threads, "start_new_thread", "O()", wait) : nullptr;
  for (PyObject* each : {threads, wait, number}) Py_DecRef(each);
  return started;
}

PyObject* await_child(PyObject* /*module*/, PyObject* /*nothing*/) {
  const auto ends = std::exchange(fork_pipe, std::nullopt);
  if (!ends) return none();
  const auto [reader, writer] = *ends;
  close(writer);
  return take_answer(reader, Clock::now() + kPatience) ? none() : await_in_a_thread(reader);
}

PyObject* answer_parent(PyObject* /*module*/, PyObject* /*nothing*/) {
  if (const auto ends = std::exchange(fork_pipe, std::nullopt)) {
    std::ignore = write((*ends)[1], "!", 1);  // Another thread's child may have the pipe open too.
    for (const int end : *ends) close(end);
  }
  stop_keeping_handles();
  return none();
}

}  // namespace

std::array<PyMethodDef, 4> fork_functions{{{"prepare_fork", prepare_fork, METH_O, nullptr},
                                           {"await_child", await_child, METH_NOARGS, nullptr},
                                           {"answer_parent", answer_parent, METH_NOARGS, nullptr}}};
