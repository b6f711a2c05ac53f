#pragma once

#include "base/error.h"
#include "tools/forward/bookmark.h"
#include "tools/forward/feed.h"
#include "tools/forward/warnings.h"

namespace tidecp::forward {

struct Target {
  std::string kind;  // Such as "webhook". The log names only this, since a URL may be a secret.
  std::string address;
  std::unique_ptr<Receiver> receiver;
  bool is_numbered = false;  // Each event gets a `sequence`, by which a gap shows.
};

// Carries a cluster's events to one receiver, in order and each at least once.
class Forwarder {
 public:
  // It keeps a bookmark in `folder`, and with none there starts after the event `first`.
  Forwarder(const Selection& selection, Target target, std::filesystem::path folder,
            uint64_t first);

  // Outlasts any failure once the cluster has answered a first request for events. Until then it
  // throws what waiting cannot mend, such as a bad filter or token.
  [[noreturn]] void run();

 private:
  struct Pending {
    uint64_t sent;
    Bookmark::Draft draft;
  };

  std::optional<Feed::Page> read();
  bool follow_lineage();
  void deliver(const Feed::Page& page);
  void save();
  void save_count(uint64_t sent);
  void rest();
  void back_off(std::string_view side, const Error& error);

  Feed feed_;
  const Target target_;
  Bookmark bookmark_;
  const std::filesystem::path count_file_;
  uint64_t sent_ = 0;  // The count of events. If they are numbered, it goes on after a restart.
  uint64_t saved_count_ = 0;
  std::optional<Pending> pending_;
  bool is_connected_ = false;  // It is not until the cluster is known, nor after a failure.
  bool has_read_ = false;
  Time next_save_;  // In the middle of a page.
  Duration pause_ = 0s;
  Warnings warnings_;
};

}  // namespace tidecp::forward
