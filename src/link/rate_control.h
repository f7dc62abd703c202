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
  bool is_excused = false;  // Its lag is another's to remove, and tells only of the noise.
};

// Noise delays some samples, and a queue delays all. While there is a queue the path runs flat out,
// so its samples measure its rate. Bulk traffic then pauses until the queue is gone, and holds a
// little under that rate. Now and then it tries more, and either meets the queue again
// or speeds up to the configured rate. See journal/one-controller.md.
class RateControl {
 public:
  explicit RateControl(double ceiling_bytes_per_ns)
      : ceiling_(ceiling_bytes_per_ns), limit_(ceiling_) {}

  void set_ceiling(double bytes_per_ns) {
    ceiling_ = bytes_per_ns;
    limit_ = limit_of(hop_);
  }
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
  // A queue at a new rate must be longer than this.
  [[nodiscard]] Nanos long_lag_ns() const;
  [[nodiscard]] Nanos round_trip_ns() const { return static_cast<Nanos>(round_trip_ns_); }
  // How much longer than usual an answer may take on a path with no queue.
  [[nodiscard]] Nanos slack_ns() const;
  // Of a lag, what is not known to come from others' queue or a longer route.
  [[nodiscard]] Nanos own_part(Nanos lag_ns) const { return lag_ns - std::min(floor_ns_, lag_ns); }
  [[nodiscard]] bool is_trying() const { return is_limiting() && hop_.is_tried(); }
  // How often it wants a sample.
  [[nodiscard]] Nanos sample_gap_ns() const;

 private:
  // What has been learnt of a hop that is slower than the configured rate.
  struct Hop {
    double rate = 0;                       // At which its queue was served. 0: none was, lately.
    double burst_bytes = kWireBurstBytes;  // What it absorbs with no queue.
    Nanos hold_ns = 0;
    Nanos last_hold_ns = 0;   // A rate that was long held is not soon forgotten.
    Nanos calm_ns = 0;        // Time with traffic since that queue.
    double excess_bytes = 0;  // What a try has got through beyond that rate.
    Nanos age_ns = 0;         // Time with traffic since it was found.
    Nanos excess_ns = 0;      // In which those excess bytes were sent.

    [[nodiscard]] bool is_tried() const { return rate > 0 && calm_ns >= hold_ns; }
  };
  // From when a queue is believed until the last sample that was already on its way.
  struct Queue {
    Nanos believed_at = 0;
    Hop before;
  };

  void learn_noise(const PathSample& sample);
  void pass_time(const PathSample& sample);
  void judge(Nanos now);  // The last sample of late_.
  [[nodiscard]] bool is_queue();
  void measure_queue(double sent_bytes, Nanos now);
  [[nodiscard]] double borne_out(double served) const;
  [[nodiscard]] Nanos refill_ns(double rate) const;
  [[nodiscard]] Hop revised(Hop hop, double served) const;
  [[nodiscard]] double limit_of(const Hop& hop) const;
  [[nodiscard]] std::size_t least_late_samples() const;
  [[nodiscard]] Nanos first_hold_ns() const;
  [[nodiscard]] Nanos hold_after_try_ns() const;
  [[nodiscard]] bool is_limiting() const { return limit_ < ceiling_; }
  // It sends much faster than a hop that was lately there, and may well come back.
  [[nodiscard]] bool is_wary() const;
  [[nodiscard]] bool is_narrow(double rate) const {
    return 2 * rate * round_trip_ns_ < kWireBlockBytes;
  }

  double ceiling_;
  double limit_;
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

  Hop hop_;
  Hop former_;  // The last that a try confirmed. Its `calm_ns` is the time with traffic since.
  Queue queue_;
};

}  // namespace ff
