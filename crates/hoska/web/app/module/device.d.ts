// The exports of `crates/hoska-browser/src/server.rs`. hoska-app generates `device.js`.

export default function initializeModule(): Promise<unknown>;

export class Server {
  constructor(handles: unknown[], availableSize: number);
  setAvailableSize(size: number): void;
  handleRequest(
    method: string,
    path: string,
    accept: string,
    body?: string | Blob,
  ): Promise<ServerResponse>;
}

export class ServerResponse {
  readonly status: number;
  readonly contentType: string;
  readonly isComplete: boolean;
  readChunk(): Promise<Uint8Array<ArrayBuffer>>;
  cancel(): void;
  free(): void;
}
