// A fork returns to the parent once the child has inherited its jobs. If the parent closed a region
// first, nothing would hold that version for the child.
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
  return none();
}

PyObject* await_child(PyObject* /*module*/, PyObject* /*nothing*/) {
  const auto ends = std::exchange(fork_pipe, std::nullopt);
  if (!ends) return none();
  const auto [reader, writer] = *ends;
  close(writer);
  const auto deadline = Clock::now() + kPatience;
  const auto ms_left = [&] {
    const auto left = std::chrono::ceil<std::chrono::milliseconds>(deadline - Clock::now());
    return std::max(static_cast<int>(left.count()), 0);
  };
  pollfd answer{reader, POLLIN, 0};
  PyThreadState* thread = PyEval_SaveThread();
  std::ignore = TEMP_FAILURE_RETRY(poll(&answer, 1, ms_left()));
  PyEval_RestoreThread(thread);
  close(reader);
  return none();
}

PyObject* answer_parent(PyObject* /*module*/, PyObject* /*nothing*/) {
  if (const auto ends = std::exchange(fork_pipe, std::nullopt)) {
    std::ignore = write((*ends)[1], "!", 1);  // Another thread's child may have the pipe open too.
    for (const int end : *ends) close(end);
  }
  return none();
}

}  // namespace

std::array<PyMethodDef, 4> fork_functions{{{"prepare_fork", prepare_fork, METH_O, nullptr},
                                           {"await_child", await_child, METH_NOARGS, nullptr},
                                           {"answer_parent", answer_parent, METH_NOARGS, nullptr}}};
