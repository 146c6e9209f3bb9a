// Virtual TCP connections that carry records. The transport discards a partial record, so a cut at any byte
// reaches the session core as a cut between two records. On a slow link, both ends see a record's progress.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "session/peer.h"
#include "simulation/session/options.h"

namespace seqlink::session::simulation {

struct Socket;

class SocketOwner {
 public:
  virtual ~SocketOwner() = default;

  [[nodiscard]] virtual std::size_t get_node_index() const = 0;
  [[nodiscard]] virtual bool is_paused() const = 0;
  // Also called for a socket that the owner has closed, as a real host may have read ahead.
  virtual void handle_record(Socket& socket, wire::Bytes frames) = 0;
  virtual void handle_partial_record(Socket& socket) = 0;
  virtual void handle_remote_close(Socket& socket) = 0;
  virtual void handle_writable(Socket& socket) = 0;
};

// One end of a connection.
struct Socket {
  struct Record {
    TimePoint arrival_time;
    std::vector<std::byte> frames;  // Empty for the end of the stream.
    std::uint64_t end_offset = 0;
    TimePoint sent_at{};
  };

  struct Write {
    TimePoint time;
    std::uint64_t end_offset = 0;
  };

  struct Ack {
    TimePoint arrival_time;
    std::uint64_t end_offset = 0;
  };

  ConnectionId id;
  SocketOwner* owner = nullptr;
  Socket* remote = nullptr;
  std::uint64_t source_port = 0;  // Stands for the dialer's. Each half selects the path of one direction.
  bool is_dialer = false;
  bool is_closed = false;
  bool is_severed = false;  // Nothing more is added to `inbound`.
  std::deque<Record> inbound;
  std::size_t inbound_bytes = 0;  // Includes the lost ones.
  TimePoint last_written_at;
  // The sending half of TCP. Its acknowledgements need no running process, and wait in the reverse queue.
  std::uint64_t written_bytes = 0;
  std::uint64_t acked_bytes = 0;
  std::deque<Write> unacked_writes;
  TimePoint last_ack_at;
  std::uint64_t partially_acked_bytes = 0;  // Includes the part of a record that has crossed a slow link.
  std::uint32_t segment_count = 0;          // A record is one segment.
  std::uint32_t retransmission_count = 0;
  Duration min_round_trip_time{};  // Over the connection's lifetime, without queueing delay.
  Duration round_trip_time{};      // Smoothed as in RFC 6298, over the records that have arrived.
  Duration round_trip_deviation{};
  std::uint64_t received_bytes = 0;
  std::deque<Ack> acks;                 // On their way to the remote end.
  std::size_t records_until_fault = 0;  // Counts the records that this end writes. 0 means never.
};

// When the limited link's queue, of Options::max_link_delay, drops a record.
enum class DropRule {
  record_must_fit,  // A queue of bytes, such as tbf, still takes a small record after it has dropped a large
                    // one.
  queue_is_overfull,  // A queue of packets drops records of every size alike.
};

// Switches hash each direction of a connection to one of `path_count` paths, and one of those loses packets.
struct BadPath {
  unsigned path_count = 1;
  unsigned loss_percent = 0;
};

class Network {
 public:
  Network(Scheduler& scheduler, const Options& options) : scheduler_(scheduler), options_(options) {}

  // Returns the dialer's end.
  Socket& create_connection(SocketOwner& dialer, SocketOwner& acceptor, std::uint64_t source_port = 0);
  // Returns a new source port, unless the bad path drops its SYN or the answer.
  [[nodiscard]] std::optional<std::uint64_t> try_connect();
  [[nodiscard]] std::size_t get_connect_count() const { return connect_count_; }
  [[nodiscard]] Socket& get_socket(ConnectionId id) { return sockets_[id.value - 1]; }
  [[nodiscard]] std::vector<Socket*> list_open_sockets();
  [[nodiscard]] std::size_t get_connection_count() const { return sockets_.size() / 2; }
  [[nodiscard]] std::size_t get_record_count() const { return record_count_; }
  [[nodiscard]] bool is_writable(const Socket& socket) const;
  [[nodiscard]] bool is_reachable(std::size_t source_index, std::size_t target_index) const;
  [[nodiscard]] Duration draw_latency();
  // From a SYN to its answer, without queues.
  [[nodiscard]] Duration draw_connect_time() { return draw_latency() + added_latency_; }
  // Queues `bytes` on the limited link if the path crosses it, and returns the time until they have left it.
  [[nodiscard]] Duration enqueue_on_link(std::size_t source_index, std::size_t target_index,
                                         std::size_t bytes);
  [[nodiscard]] Duration get_max_link_delay() const { return max_link_delay_; }
  void set_drop_rule(DropRule rule) { drop_rule_ = rule; }
  // The limited link loses this part of its records, however empty its queue is.
  void set_loss_percent(unsigned percent) { loss_percent_ = percent; }
  // Every path takes this much longer in each direction.
  void set_added_latency(Duration latency) { added_latency_ = latency; }
  [[nodiscard]] std::size_t get_drop_count() const { return drop_count_; }

  void send_record(Socket& socket, wire::Bytes frames);
  void close_socket(Socket& socket);
  // The records that have arrived behind a lost one.
  [[nodiscard]] std::uint64_t count_sacked_bytes(const Socket& socket) const;
  [[nodiscard]] Duration get_min_round_trip_time() const {
    return 2 * added_latency_ + options_.latency * 3 / 4;
  }
  [[nodiscard]] TcpSample sample_tcp(Socket& socket) const;
  // For how long the oldest write has been unacknowledged.
  [[nodiscard]] Duration get_ack_stall(Socket& socket) const;
  // What the kernel of that node tells its peers.
  [[nodiscard]] Duration get_max_ack_delay(std::size_t node_index) const {
    return node_index < options_.slow_ack_node_count ? kDefaultMaxAckDelay : kMinRetransmissionTimeout;
  }
  // See TcpSample::get_current_round_trip_time.
  [[nodiscard]] Duration get_round_trip_time(const Socket& socket) const;
  void update_acked_bytes(Socket& socket) const;
  // Delivers every record that a pause or a partition has held back.
  void deliver_all_records();

  // Each direction loses a suffix of its records. With `is_silent`, one end or both never learn of it.
  void cut_connection(Socket& socket, bool is_silent);
  void set_bad_path(BadPath bad_path);
  [[nodiscard]] bool uses_bad_path(const Socket& socket) const {
    return is_on_bad_path(socket.source_port, true) || is_on_bad_path(socket.source_port, false);
  }
  // Every existing connection loses all further packets, and neither end is told.
  void flush_firewall();
  // Holds the records from one node to another.
  void set_partitioned(std::size_t source_index, std::size_t target_index, bool is_partitioned);
  // A longer record blackholes its connection in that direction, as on a path with a wrong MTU.
  void set_max_record_bytes(std::size_t bytes) { max_record_bytes_ = bytes; }
  // Ends partitions and delays. Connections that were cut silently stay half-open.
  void stop_faults();

 private:
  // Returns when the limited link is next idle, or null if the path does not cross it.
  [[nodiscard]] TimePoint* find_link_idle_time(std::size_t source_index, std::size_t target_index);
  [[nodiscard]] Duration get_transmit_time(std::size_t source_index, std::size_t bytes) const;
  void enqueue_record(Socket& target, wire::Bytes frames);
  void transmit_record(Socket& target, std::uint64_t end_offset, Duration retransmission_timeout);
  void deliver_partial_record(Socket& target, std::uint64_t end_offset, std::size_t missing_bytes);
  // Of an acknowledgement that `target` sends now.
  [[nodiscard]] Duration get_ack_delay(const Socket& target);
  void acknowledge_records(Socket& target, Duration retransmission_timeout = kMinRetransmissionTimeout);
  [[nodiscard]] bool is_on_bad_path(std::uint64_t source_port, bool is_from_dialer) const;
  [[nodiscard]] bool draw_path_loss(std::uint64_t source_port, bool is_from_dialer);
  void deliver_records(Socket& socket);

  Scheduler& scheduler_;
  const Options& options_;
  std::deque<Socket> sockets_;
  std::set<std::pair<std::size_t, std::size_t>> partitions_;
  TimePoint uplink_idle_at_;
  std::map<std::size_t, TimePoint> downlink_idle_times_;  // By node index.
  Duration max_link_delay_{};
  Duration added_latency_{};
  std::size_t max_record_bytes_ = wire::kMaxRecordFrameBytes;
  std::size_t record_count_ = 0;
  std::size_t drop_count_ = 0;
  unsigned loss_percent_ = 0;
  BadPath bad_path_;
  std::size_t bad_path_index_ = 0;
  Random source_ports_{1};  // Apart from the scheduler's numbers, so that a connect changes no other draw.
  std::size_t connect_count_ = 0;
  DropRule drop_rule_ = DropRule::record_must_fit;
  bool has_faults_ = true;
};

}  // namespace seqlink::session::simulation
