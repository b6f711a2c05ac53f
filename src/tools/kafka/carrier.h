#pragma once

#include "tools/kafka/lookout.h"
#include "tools/kafka/trail.h"
#include "tools/kafka/upload.h"

namespace tidecp::kafka {

// Takes a partition's messages from a trail through a stream to an upload, and keeps the trail's
// bearings in the cursors. Borrows what it is given. One thread at a time.
class Carrier {
 public:
  // All three go on from `start`, which it stores if the cluster has no cursor.
  Carrier(const Run& run, const Cursor& start, Trail& trail, Upload& upload,
          Stream::Complain complain, KeyCheck keys, Lookout::Reader& lookout);

  // Waits a moment for messages. Throws what the trail does.
  void read();

  // Lets no flow wait for later messages.
  void finish();

  // The upload's last cursor is at a fork, or it has given up a message. From there only a new
  // carrier can go on.
  bool has_ended() const { return has_ended_; }

  Stream::Progress progress() const { return stream_.progress(); }

 private:
  void pass_on();

  const Run& run_;
  Trail& trail_;
  Upload& upload_;
  Stream stream_;
  KeyCheck keys_;
  Lookout::Reader& lookout_;
  Cursor cursor_;          // The last that the upload got.
  Duration silence_ = 0s;  // Only the time in which the broker was asked counts.
  bool has_ended_ = false;
};

}  // namespace tidecp::kafka
