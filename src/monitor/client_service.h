// Serves the requests of clients: writes through the log, and reads after a read index.
// Owned by the node's thread.
//
// Invariants: a write is confirmed only after its entry is applied. Every request gets one response.
#pragma once

#include <deque>

#include "consensus/replica.h"
#include "map/map_service.h"
#include "monitor/environment.h"
#include "monitor/state_machine.h"
#include "monitor/volume.h"

namespace seqlink::monitor {

class ClientServiceHost {
 public:
  virtual ~ClientServiceHost() = default;

  [[nodiscard]] virtual bool is_leader() const = 0;
  [[nodiscard]] virtual client::proto::MonitorStatus get_status() const = 0;
  virtual void handle_storage_error(const Error& error) = 0;
};

class ClientService {
 public:
  static constexpr std::size_t kMaxPendingReads = 16384;

  ClientService(consensus::Replica& replica, map::MapService& map_service, Volume& volume,
                Environment& environment, ClientServiceHost& host)
      : replica_(replica),
        map_service_(map_service),
        volume_(volume),
        environment_(environment),
        host_(host) {}

  void handle_message(const std::string& client_name, const Message& message);
  void handle_confirmed_reads(const consensus::ConfirmedReads& confirmed);
  void handle_applied_entries(const std::vector<AppliedEntry>& entries);
  // Call when the role or the term changes, and when the monitor stops serving.
  void fail_pending_requests();
  // Starts the confirmed reads that a store at `applied_index` can answer.
  void start_reads(consensus::LogIndex applied_index);

 private:
  struct PendingWrite {
    std::string client_name;
    consensus::Position position;
    client::proto::Request identity;  // Only the fields that a response echoes.
  };

  struct PendingRead {
    std::string client_name;
    client::proto::Request request;
    consensus::ReadId id;
    consensus::LogIndex index;  // Known once the read is confirmed.
  };

  void propose_write(const std::string& client_name, const client::proto::Request& request,
                     const Payload& encoded);
  void queue_read(const std::string& client_name, client::proto::Request request);
  void serve_admin_request(const std::string& client_name, const client::proto::Request& request);
  void execute_reads(std::vector<PendingRead> reads);
  void send_response(const std::string& client_name, const client::proto::Response& response);
  void send_error(const std::string& client_name, const client::proto::Request& request, const Error& error);

  consensus::Replica& replica_;
  map::MapService& map_service_;
  Volume& volume_;
  Environment& environment_;
  ClientServiceHost& host_;

  std::deque<PendingWrite> writes_;
  std::deque<PendingRead> unconfirmed_reads_;
  std::deque<PendingRead> confirmed_reads_;
  bool is_reading_ = false;
};

}  // namespace seqlink::monitor
