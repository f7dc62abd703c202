// Finds how fast bulk traffic may go without a queue on its path, where nothing could reorder it.
// A server has one for what it sends, and a node for what it asks for.
#pragma once

#include <vector>

#include "link/link.h"

namespace ff {

// One timing of the bulk lane.
struct PathSample {
  Nanos sent_at = 0;
  double bytes = 0;  // All that crossed the path ahead of it, on either lane.
  Nanos lag_ns = 0;  // How much longer it took than on an idle path.
  Nanos idle_round_trip_ns = 0;
};

// Noise delays some samples, and a queue delays all. While there is a queue the path runs flat out,
// so two samples measure its rate. Bulk traffic then pauses until the queue is gone, and holds a
// little under that rate. Now and then it tries more, and either meets the queue again, which
// lengthens the next hold, or speeds up to the configured rate. See journal/one-controller.md.
class RateControl {
 public:
  RateControl(double ceiling_bytes_per_ns, bool starts_slowly);

  // `sent_bytes` is the count of PathSample::bytes, with all that is on its way.
  void add(const PathSample& sample, double sent_bytes, Nanos now);
  // The lag on the demand lane. A queue that is not there too may be in a thread's socket, where it
  // delays no read, so it sets no new limit.
  void witness(Nanos lag_ns) { witnessed_ns_ = lag_ns; }
  // Traffic that waits for no pause, and so makes it longer.
  void note_unpaused(double bytes, Nanos now) {
    if (now >= paused_until_) return;
    paused_until_ = std::min(paused_until_ + static_cast<Nanos>(bytes / limit_), pause_ends_by_);
  }

  [[nodiscard]] double bytes_per_ns() const { return limit_; }
  // The same, but 0 at the configured rate.
  [[nodiscard]] double limit() const { return is_limiting() ? limit_ : 0; }
  [[nodiscard]] Nanos paused_until() const { return paused_until_; }
  // Lag up to this is the path's own noise.
  [[nodiscard]] Nanos tolerance_ns() const;
  [[nodiscard]] Nanos round_trip_ns() const { return static_cast<Nanos>(round_trip_ns_); }
  // How often it wants a sample.
  [[nodiscard]] Nanos sample_gap_ns() const;

 private:
  void start(const PathSample& first);
  void learn_noise(const PathSample& sample);
  void on_prompt(const PathSample& sample);
  void on_late(const PathSample& sample, double sent_bytes, Nanos now);
  void found_queue(double served);
  void set_limit();
  [[nodiscard]] Nanos longest_hold_ns() const;
  [[nodiscard]] bool is_limiting() const { return limit_ < ceiling_; }
  [[nodiscard]] bool is_narrow() const { return 2 * found_ * round_trip_ns_ < kWireBlockBytes; }
  [[nodiscard]] bool is_trying() const { return found_ > 0 && calm_ns_ >= hold_ns_; }

  double ceiling_;
  double limit_;
  bool starts_slowly_;
  Nanos paused_until_ = 0;
  Nanos pause_ends_by_ = 0;

  PathSample last_;
  double samples_ = 0;
  double spread_ns_ = 0;  // The mean change in lag from one sample to the next.
  double usual_lag_ns_ = 0;
  double round_trip_ns_ = 0;
  Nanos floor_ns_ = 0;       // Lag that is taken for others' queue, or a longer route.
  bool has_paused_ = false;  // Since the last prompt sample.
  Nanos witnessed_ns_ = 0;
  Nanos peak_ns_ = 0;             // Of lag, since the last prompt sample.
  double stall_ns_ = 0;           // The highest peak that lately cleared with no pause.
  std::vector<PathSample> late_;  // The newest of an unbroken run.

  double found_ = 0;  // The rate at which a queue was served. 0: none was, lately.
  Nanos hold_ns_ = 0;
  Nanos calm_ns_ = 0;  // Time with traffic since that queue.
  // Of a try: the most that the path has carried, the part by which the limit exceeds that, and
  // since when the traffic has.
  double carried_ = 0;
  double gain_ = 0;
  PathSample exceeds_from_;
  double burst_bytes_ = kWireBurstBytes;  // What the path may absorb with no queue.
};

}  // namespace ff
