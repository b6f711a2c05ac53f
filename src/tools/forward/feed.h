#pragma once

#include "tools/client/cluster.h"
#include "tools/forward/receiver.h"

namespace tidecp::forward {

// Which events of which cluster.
struct Selection {
  std::vector<std::string> urls;
  client::Credentials credentials;
  std::string filters;             // Arguments of GET /v1/events, each behind an ampersand.
  std::vector<std::string> types;  // If it is empty, all pass.
  std::string console;             // The URL that links begin with.
};

// Reads a cluster's events. Calls throw as client::Cluster does. One thread at a time.
class Feed {
 public:
  struct Page {
    std::vector<Event> events;
    uint64_t after = 0;  // For the next page.
    bool is_last = false;
    bool is_in_order = true;  // Whether each event's id may serve as an `after`.
  };

  explicit Feed(Selection selection);

  // Finds out which cluster is at the URLs now, and returns the id that it was founded with. If
  // they fail, it keeps to the other nodes of the cluster that it knew.
  const std::string& connect();

  // If the events after that id are forgotten, the page has the current findings in their place.
  Page read(uint64_t after);

  Listing list();

 private:
  Page bridge(uint64_t after, uint64_t forgotten);
  void add(Event event, std::vector<Event>& events) const;

  const Selection selection_;
  std::unique_ptr<client::Cluster> cluster_;
  std::string cluster_id_;
};

}  // namespace tidecp::forward
