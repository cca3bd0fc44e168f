import { mount } from "../ui/page";

mount("explorer", <h1>Explorer</h1>);
