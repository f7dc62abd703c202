#include "mount/patience.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <atomic>
#include <thread>
#include <utility>

#include "base/printable.h"

namespace ff::mount {
namespace {

constexpr std::chrono::milliseconds kCheckingPeriod{100};

std::atomic<std::uint64_t> pauses = 0;
thread_local std::uint64_t pauses_before_request = 0;
thread_local std::function<bool()> is_request_given_up;
thread_local bool insists = false;

}  // namespace

void refuse(int error) { throw std::system_error(error, std::generic_category()); }

void report(std::string_view cause) { spdlog::error("{}", printable(cause)); }

bool is_outage(const fairfetch::Error& error) {
  const ff_status status = error.status();
  return status == FF_UNAVAILABLE || status == FF_TIMEOUT || status == FF_WRITE_UNKNOWN;
}

Patience::Patience(std::function<bool()> is_given_up) {
  is_request_given_up = std::move(is_given_up);
  pauses_before_request = pauses;
}

Patience::~Patience() { is_request_given_up = nullptr; }

std::chrono::system_clock::time_point Patience::next_check() {
  if (is_request_given_up && is_request_given_up()) refuse(EINTR);
  return std::chrono::system_clock::now() + kCheckingPeriod;
}

void Patience::insist(const std::function<void()>& call) {
  insists = true;
  const absl::Cleanup relent = [] { insists = false; };
  call();
}

void Patience::unless_in_outage(const std::function<void()>& call) try {
  const absl::Cleanup restore = [usual = std::exchange(is_request_given_up, has_met_outage)] {
    is_request_given_up = usual;
  };
  call();
} catch (const std::system_error& error) {
  if (error.code() != std::errc::interrupted) throw;
}

bool Patience::is_insisting() { return insists; }

bool Patience::has_met_outage() { return pauses != pauses_before_request; }

void Patience::note_outage() { ++pauses; }

void Patience::pause_for_outage() {
  note_outage();
  std::this_thread::sleep_until(next_check());
}

void Patience::outwait(const fairfetch::Error& error, bool is_first) {
  if (!is_outage(error)) throw error;
  if (is_first) report(fmt::format("a program waits, since {}", error.what()));
  pause_for_outage();
}

}  // namespace ff::mount
