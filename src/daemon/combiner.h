// Lets the calls that threads make at the same time travel as one.
#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <future>
#include <mutex>
#include <nlohmann/json.hpp>

namespace ff {

// Thread-safe. A call goes at once if few are under way, so a lone caller never waits for company.
class Combiner {
 public:
  using Json = nlohmann::json;
  // Takes a list of requests, and gives the list of their replies.
  using Send = std::function<Json(Json requests)>;

  explicit Combiner(Send send) : send_(std::move(send)) {}

  // As `send`. It starts after this call did, and what it throws goes to all whose calls it had.
  Json call(Json requests) {
    const auto count = std::ssize(requests);
    std::unique_lock lock(mutex_);
    const bool leads = waiting_.empty() || std::ssize(waiting_.back()->requests) + count > kMost;
    if (leads) waiting_.push_back(std::make_shared<Batch>());
    const std::shared_ptr<Batch> batch = waiting_.back();
    const std::shared_future<Json> replies = batch->replies;
    const auto first = std::ssize(batch->requests);
    for (Json& request : requests) batch->requests.push_back(std::move(request));
    if (leads) lead(*batch, lock);
    lock.unlock();
    const auto& all = replies.get().get_ref<const Json::array_t&>();
    return Json::array_t(all.begin() + first, all.begin() + first + count);
  }

 private:
  static constexpr int kMostUnderWay = 2;
  static constexpr std::ptrdiff_t kMost = 768;  // So many of the longest names fit in a request.

  struct Batch {
    Json requests = Json::array();
    std::promise<Json> promise;
    std::shared_future<Json> replies = promise.get_future();
  };

  void lead(Batch& batch, std::unique_lock<std::mutex>& lock) {
    turn_.wait(lock,
               [&] { return under_way_ < kMostUnderWay && waiting_.front().get() == &batch; });
    waiting_.pop_front();
    ++under_way_;
    turn_.notify_all();
    lock.unlock();
    try {
      batch.promise.set_value(send_(std::move(batch.requests)));
    } catch (...) {
      batch.promise.set_exception(std::current_exception());
    }
    lock.lock();
    --under_way_;
    turn_.notify_all();
  }

  const Send send_;
  std::mutex mutex_;
  std::condition_variable turn_;
  std::deque<std::shared_ptr<Batch>> waiting_;
  int under_way_ = 0;
};

}  // namespace ff
