#include "long_call.h"

#include <fairfetch/fairfetch.h>

#include <future>
#include <optional>
#include <vector>

namespace {

// Taking the GIL can cost 5 ms, if another thread is computing with it.
constexpr std::chrono::milliseconds kSignalPeriod{100};

struct Stopped : std::exception {};  // Because another thread has failed.

void set_exception(const Failure& failure) {
  if (failure.type == nullptr) return;
  PyObject* error = failure.status == 0
                        ? PyObject_CallFunction(failure.type, "s", failure.what())
                        : PyObject_CallFunction(failure.type, "iy", failure.status, failure.what());
  if (error == nullptr) return;
  PyErr_SetObject(reinterpret_cast<PyObject*>(Py_TYPE(error)), error);
  Py_DecRef(error);
}

}  // namespace

LongCall::LongCall(const Options& options)
    : options_(options), signals_due_(Clock::now() + kSignalPeriod), python_(PyEval_SaveThread()) {}

// At exit Python unwinds a daemon thread from wherever it asks for the GIL. So no destructor takes
// the GIL, and nothing here catches all.
void LongCall::run(const Options& options, const std::function<void(LongCall&)>& body) {
  LongCall call(options);
  std::optional<Failure> failure;
  try {
    body(call);
  } catch (const Failure& caught) {
    failure = caught;
  } catch (const std::bad_alloc&) {
    failure.emplace(PyExc_MemoryError, "out of memory");
  } catch (const std::exception& caught) {
    failure.emplace(PyExc_RuntimeError, caught.what());
  }
  PyEval_RestoreThread(call.python_);
  if (failure && PyErr_Occurred() == nullptr) set_exception(*failure);
}

void LongCall::on_threads(std::int64_t most, const std::function<void()>& work) {
  const auto until_stopped = [&] {
    try {
      work();
    } catch (const Stopped&) {
      return;
    } catch (const std::exception&) {
      is_stopping_ = true;
      throw;
    }
  };
  std::vector<std::future<void>> others;  // Their destructors wait.
  try {
    while (std::ssize(others) + 1 < std::min(most, threads())) {
      others.push_back(std::async(std::launch::async, until_stopped));
    }
    until_stopped();
    for (auto& other : others) {
      while (other.wait_for(kSignalPeriod) == std::future_status::timeout) handle_signals();
      other.get();
    }
  } catch (const std::exception&) {
    is_stopping_ = true;
    throw;
  }
}

void LongCall::check() {
  if (is_stopping_.load(std::memory_order_relaxed)) throw Stopped();
  handle_signals();
}

void LongCall::handle_signals() {
  if (!options_.handles_signals || std::this_thread::get_id() != caller_) return;
  if (Clock::now() < signals_due_) return;
  with_gil([] { return PyErr_CheckSignals() == 0; });
  signals_due_ = Clock::now() + kSignalPeriod;
}

void LongCall::with_gil(const std::function<bool()>& work) {
  PyEval_RestoreThread(python_);
  const bool succeeded = work();
  python_ = PyEval_SaveThread();
  if (!succeeded) throw Failure(nullptr, "");
}

void LongCall::fail_with(int status) const {
  throw Failure(options_.library_error, ff_last_error(), status);
}
