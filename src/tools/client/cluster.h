#pragma once

#include <atomic>
#include <mutex>
#include <string>
#include <vector>

#include "factors/kind.h"
#include "flows/schema.h"
#include "tensor/columns/values.h"
#include "tensor/entries/entries.h"
#include "tools/client/probe.h"

namespace tidecp::client {

// What a cluster was created with.
struct Settings {
  int rank = 0;
  tensor::Values values = tensor::Values::kLog1p;
  flows::Schema schema;
  factors::Kind factors = factors::Kind::kSigned;
};

// The nodes that a client may talk to, and which of them have just failed it. Thread-safe.
class Cluster {
 public:
  // Throws kInvalid if `urls` is empty or one is malformed. Contacts nobody. If the credentials
  // have a cluster's id, that is the operator's choice, and may be a trial's.
  Cluster(std::vector<std::string> urls, Credentials credentials);

  // Returns the first success of `request`, which is made to one node after another for as long as
  // they are unavailable: for up to `patience`, but to each of a few nodes at least once. `timeout`
  // is that of Connection. Throws the last failure, and otherwise as Response::require_success.
  // With several URLs, the first call begins as discover() does.
  Response ask(absl::FunctionRef<Response(Connection&)> request, Duration timeout = 30s,
               Duration patience = 10s);

  // The same for a GET of a document that is quickly made.
  Response get(std::string_view target, Duration patience = 10s);
  boost::json::value get_json(std::string_view target, Duration patience = 10s);

  // Makes a request that has no id, at the first node that shows itself to be in touch with the
  // others. It is never repeated elsewhere: that node might carry it out later, and so undo what
  // followed. Throws kUnavailable if the outcome is unknown.
  Response change(std::string_view method, std::string_view target,
                  const boost::json::object& body = {}, Duration timeout = 30s,
                  Duration patience = 10s);

  // The same with any body.
  Response change(std::string_view method, std::string_view target, std::string_view content_type,
                  BytesView body, Duration timeout, Duration patience = 10s);

  // Reads /v1/cluster. With `adopt_nodes`, the nodes that it lists join the known ones, provided
  // that it lists a known one: behind a proxy or a tunnel, its URLs mean nothing here. From then
  // on, requests are only for this cluster, or one that has taken its place. Throws kConflict if
  // the given URLs lead to several clusters, of which none has taken the place of all others.
  Settings discover(bool adopt_nodes = true, Duration patience = 10s);

  // The same, for the whole document. It adopts no nodes.
  boost::json::value describe(Duration patience = 10s) {
    return identify(patience).response.json();
  }

  // Adds a node to the known ones.
  void adopt(std::string_view url);

  // As discover() learnt it, and empty until then.
  Lineage lineage() const;

  // The newest id of the cluster that answered last. Call discover() first.
  ClusterId current_id() const { return current_id_; }
  void note_answer(const Response& response);

  std::vector<std::string> urls() const;
  Credentials credentials() const;

  // The next node in turn, passing over `other_than` and those that failed lately, if it can.
  std::string pick(std::string_view other_than = {});

  // A node that did not even answer is passed over for longer, since trying it costs a timeout.
  // One that serves another cluster is reported in the log, once.
  void report_failure(const std::string& url, const Response& response = {});

  // Whether a request should leave this node for another, since it has gone silent. All callers
  // share the probes, and only the one who sends one waits.
  bool should_leave(const std::string& url, Duration waited);

 private:
  struct Node {
    std::string url;
    Time shunned_until;
    bool was_foreign = false;
    Time next_probe;
    Time silent_until;  // After a probe that failed.
  };

  void add(std::string_view url);
  Response ask_each(absl::FunctionRef<Response(Connection&)> request, Duration timeout,
                    Duration patience);
  Duration timeout_of_get(Duration patience) const;
  Probe identify(Duration patience);
  Probe choose_among_urls(Probe first) const;

  const Lineage named_;  // The operator's choice, if any.
  mutable std::mutex mutex_;
  Credentials credentials_;
  Lineage discovered_;
  std::vector<Node> nodes_;
  std::atomic<bool> must_choose_ = false;  // Several URLs were given, and none was asked yet.
  size_t next_ = 0;
  std::atomic<ClusterId> current_id_ = 0;
};

}  // namespace tidecp::client
